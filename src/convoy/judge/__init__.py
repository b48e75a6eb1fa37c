"""Checks and figures over saved rows, worked out in a child process of a broker.

`evaluation` judges one run. `reader` gives it the signals that its rules look at, and `tally` sums up each
stretch of rows. `notes` keeps those sums on disk, so that a later question need not read the rows again.

Whatever is kept names the judge that made it. Notes can be made again, so any change of the code voids them.
A verdict that outlives its rows holds `JUDGE_VERSION`, and is withdrawn if that is older or missing.
"""
