# Runs at commit e58d9716, as src/convoy/client/tuning/__init__.py.
"""`convoy tune`: pilots that find a faster coupling for a family of runs, and measure its error.

`family` picks three runs that are little alike. `moves` lists the resolutions, periods and steps worth
trying, `search` runs `pilots` with them on two of the three, and `choice` keeps what clearly saves rounds or
CPU. The result is then checked on all three against the `yardstick`. The search backs off if the first two
move too far, while there is time to check again. The third has no say in it.

`errors` measures the distance. A figure may move by a tenth of the tolerance, as a share of its size. For a
`min`, `max`, `final` or `mean` of one signal, that size is at least the signal's range. A check's worst value
may move by the tolerance, and so may the time of its first breach and the time for which a unit warns, as
shares of the run. Where the untuned run falls short, a stand-in can refuse a tuning but never confirms one.

`scatter` excuses an error only if twins break the tolerance too, it is at most 10 times its own scatter, and
most such errors are within 3 times theirs. `findings` holds the outcome, and `files` writes the scenarios.
"""
