# 479: a unit served without a lock, and another run got its values

**How it showed.** Two units of a run served at one optional port, each on a loopback address of its own. When the first had ended, another run asked the second's solver, and finished with 3 for 7.
Found by a tester (a model) of fixed ports. The fix of [470](470-a-port-was-said-to-be-in-use.md) caused it, before any release.

**Cause.** A `bind` under another unit's lock was let through as if the kernel must refuse it.

**Fix.** Such a unit first gets a share of the address, as in [473](473-a-hidden-port-lost-its-guard.md), and keeps it for life. To another run's claim, `bind` or dial, a share is a lock. It gives its holder no right to dial.

**Cost.** Other runs wait for that unit even if the kernel refused its `bind`. `/proc/net/unix` is read twice for each lock, and at most ten times a second for dials. So a `bind` with a new share waits 0.1 s, until every dial finds that.
A reading took 2.9 ms on a crowded machine with 2,656 such sockets.

**Tried.** A reading for each dial. Four runs that ask a licence server in each step then missed a limit of 80 s, which they had met.

**Considered.** A copy of the lock, which costs no reading. It cannot be had from another agent of the machine.

**Test.** `test_a_port_stays_a_runs_while_a_unit_that_bound_it_without_the_lock_lives` in `tests/fmi/sandbox/test_switchboard.py`.
