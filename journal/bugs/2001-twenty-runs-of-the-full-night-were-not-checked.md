# 2001. Twenty runs of the full `night` were not checked

**How it showed.** The full-size `night` was reported with rows equal to the reference for "380" of its 400 runs. Found by a review of 7361b0ec with directed tests, which asked whether the others were unchecked, unfinished or different.

**What the records say: unchecked.**

- In [the figures](../figures/at-full-size.md#the-release), the row is "Checked, and equal to the reference", and the text under it said "Its 20 runs with a 1 ms model were not checked". That followed a sentence about an earlier try, and so could be read as about that one.
- Every seed of `night` has exactly 20 runs with `acoustics`, its only model of 1 ms a step. One pass over them takes an hour of CPU, and `convoy reference` makes up to two. That this was the reason is a guess.
- The batch's 298 s is printed by `bench/deployed.py` only once every run has ended. Its check prints a count only if all that it checked finished with the reference's bits, and otherwise fails.

The raw output, the rows and the seed of that night were not kept. So those 20 results can never be compared, and only the summary says that they were left out.

**Run again,** at `a71f06b5`, cold and with scouts, on a fleet on one machine: those 20 vehicles of seed 200101 (runs 17 and 38 of every 40), each against `convoy reference --once`, bit for bit.

| Vehicles | Steps | Cores | Units moved | Finished, and equal |
| --- | --- | --- | --- | --- |
| All 20 | 18,000 | 1 | 39 | 20 |
| 6 of them | 180,000 | 3, shared with tests | 10 | 6 |

The other 14 were not run to full length, which takes about 12 minutes of CPU each. No host was killed, and all were alike.

**Fix.** No difference was found, so no code changed, and there is no new test. `docs/performance.md` now says how many runs of each batch were checked.
