# 278: an early copy kept its licence from a unit that exits or waits for it

**How it showed.** As in [bug 242](242-an-early-copy-took-a-licence.md), but the refused unit called `exit`, or waited until it counted as hung. Found by a tester (a model) of the hosts.

**Cause.** Early copies gave way only before an error was believed.

**Fix.** They do so at a crash or a hang too.

**Cost.** A killed worker can cost its supplier's other early copies in that run.

**Test.** `tests/master/test_repeats_fleet.py`.
