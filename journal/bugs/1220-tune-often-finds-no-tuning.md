# 1220: `convoy tune` often finds no tuning for `exported` vehicles

Found by a tester (a model). Both tries that ran to their end were refused, with the suspension excepted, and nothing was written.

**Cause.** Pilots that wait for CPU all seemed about as fast, so moves were kept by chance. The suspension's position drifted. And some runs move by over 1% when only last bits change.

**Fix.** Pace is counted in steps a round, the suspension follows the chassis, and a refused tuning is kept. The [journal](../tuning.md#why-the-errors-arise) has the figures.

A tuning that exceeds the tolerance only about as last bits do can now be [accepted in one step](../tuning.md#scatter-and-accepting-it). Both tries of the fourth search gave a tuning.

**Open.** In a short check a twin may not yet have strayed, and the tuning is then blamed and refused. In plain loops on ice, that was so for 3 of 24 families from 600 s on, and for half at 300 s.

**Test.** `tests/cli/customer/test_tune.py` has the pace, the twin and the acceptance. What is open has none, as it takes a fleet, OpenModelica and minutes.
