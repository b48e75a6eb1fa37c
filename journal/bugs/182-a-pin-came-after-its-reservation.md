# 182: after an upgrade, a queued run was refused its own pinned build

**How it showed.** `tests/releases` failed now and then: the queued run of an earlier release ended with "this host does not offer you version ... of lag". Found by that test, under load.

**Cause.** Since the fix of bug 175, a build that was replaced before the upgrade is lent only to customers whose runs pin it. The master's reservation could arrive before any broker had said so,
and a refusal is final.

**Fix.** While a pin could still open the build, the host says that the place is lost, and the master asks again.

**Cost.** A refusal of such a build comes a second or two later.

**Since 0.6.0** [the record of closings](../closing-is-a-record.md) decides which terms hold, in place of hosts' memories, pins and revocations. Its tests are `tests/broker/directory/test_closings.py` and `tests/host/models/test_closed_builds.py`.
