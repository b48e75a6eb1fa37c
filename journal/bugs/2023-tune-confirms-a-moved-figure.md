# 2023: Tune confirms a figure that has moved too far

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** With `state = [x, 100000 x]`, the peak of `state[1]` moved 0.74% where 0.5% was allowed. `tune` told of 0.0000074%, and confirmed it.

**Cause.** A figure's change was divided by the range of its array's widest element.

**Fix.** The range comes from the cells that the judge itself reads, and of several from the narrowest. Holding the rest of a report against what `tune` compared found more:

| A report shows | Before | Now |
| --- | --- | --- |
| A check's worst value, and the time of its first breach | Not compared | Each may move by the tolerance, as a share of its size or of the run |
| A check whose span the run never reaches | Counted as passed | Another verdict |
| Which units warn, and which stop ends the run | Not compared | Must not change |
| A figure that was infinite | Its error was NaN, which is above no limit | Too far |
| A signal that is infinite in a row | That counted as 0, and widened its range | Only finite values count |

A check's worst value gets the whole tolerance, and not a figure's tenth: its verdict is held already, and whoever needs the value closely can make it a figure. It is freed by `--except` of the check or of its signal.
How often a unit warns is not compared, as a longer step changes the count by itself. Nor is the time of a worst value, which jumps between peaks that are nearly equal.

**Cost.** Some tunings that were confirmed are now refused. `--json` has errors of the kind `check`.

**Test.** `tests/client/tuning/test_what_is_compared.py`.
