# 172. A removal was reported from a stale list

**How it showed.** `broker remove broker-4 --wait` printed "broker-4 is removed" while no log could move. A broker with an empty disk had
answered. Found by a tester (a model) of operating.

**Cause.** The command took the name's absence from any list for proof, and an emptied broker lists only the founders.

**Fix.** The reply names the removed brokers. The command believes only one from a broker that has caught up and is in no doubt, and waits
otherwise. It fails if a restore has undone the removal.

**Cost.** None.

**Test.** `tests/cli/admin/test_removal.py`.
