# 1220: `convoy tune` often finds no tuning for `exported` vehicles

**Open.** Found by a tester (a model). Both tries that ran to their end were refused, with the suspension excepted: the city family with the first search, and unseen vans with the second.
It says so, and writes nothing.

**Cause.** Pilots that wait for CPU all seem about as fast, so moves are kept by chance, and their errors show only in the check. For the vans no fast tuning within 1% is known at all.
The [journal](../tuning.md#the-second-search) has the figures, and what to try.

**Test.** None. It takes a fleet, OpenModelica and a quarter of an hour, and depends on measured speed.
