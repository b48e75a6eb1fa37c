# 1220: `convoy tune` often finds no tuning for `exported` vehicles

Found by a tester (a model). Both tries that ran to their end were refused, with the suspension excepted, and nothing was written.

**Cause.** Pilots that wait for CPU all seemed about as fast, so moves were kept by chance. The suspension's position drifted. And some runs move by over 1% when only last bits change.

**Fix.** Pace is counted in steps a round, the suspension follows the chassis, and a refused tuning is kept. The [journal](../tuning.md#why-the-errors-arise) has the figures.

**Open.** A family with a run on ice or in mild weather is still refused without `--except`, and rightly. In mild weather a short check blames the tuning, as the twin has not yet moved by 1%.

**Test.** `tests/cli/customer/test_tune.py` has the pace, the twin and the refused tuning. What is open has none, as it takes a fleet, OpenModelica and minutes.
