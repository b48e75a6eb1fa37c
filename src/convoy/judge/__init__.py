"""Checks and figures over saved rows, worked out in a child process of a broker.

`evaluation` judges one run. `reader` gives it the signals that its rules look at, `arithmetic` combines them,
and `tally` sums up each stretch of rows. `notes` keeps those sums on disk, so that a later question need not
read the rows again. `unstarted` takes many runs that have no row yet at once.

Whatever is kept names the judge that made it. Notes can be made again, so any change of the code voids them.
A verdict that outlives its rows holds `JUDGE_VERSION`, and is withdrawn if that is older or missing.
"""
