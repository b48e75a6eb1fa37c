# 2725: An early second copy kept the memory that another run's recovery needed

**Who found it.** A tester (a model) of [early second copies](../comparing-before-saving.md).

**How it showed.** Two hosts had 1 GB each. One died with a unit of 700 MiB, and the other held both copies of a unit of 170 MiB. The first run waited for the second's end.

**Cause.** Early copies left half of a host's memory only when they were placed, and never gave any back. That was so for groups of over 10 s before.

**Fix.** A host that lacks memory for a start ends early second copies, the largest first, if that makes room.

**Cost.** Those groups get their second computation elsewhere, or at their end. A new or resumed run still waits its turn beside early copies.

**Test.** `test_an_early_copy_gives_its_memory_to_another_runs_recovery`.
