# 641. A revocation opened a replaced build, if its model was still closed on that host

**How it showed.** Found by a tester (a model) of the operator's tools. An owner closed a model on one host, and replaced its file. That host died and was revoked. New runs then used the withdrawn build on the other host.

**Cause.** A statement gives no terms for a build that was last held on its model's present ones: it only names it. [541](541-a-closed-build-opened-with-its-hosts-end.md)'s fix kept only the terms that were spelled out.

**Fix.** The directory keeps the terms of every build that the host had replaced. The statement now works those out in one place, for this and for a host that has lost its disk.
Only a model's newest build is still left out, as an owner revokes a dead host to lift its policy for that.

**Cost.** Up to 8 more entries for each of a revoked host's models, within the same 4 MiB.

**Test.** `test_a_replaced_build_stays_closed_if_its_host_is_revoked_before_it_opens_the_successor` in `tests/host/models/test_closed_builds.py`, on a fleet.

**Since 0.6.0** [the record of closings](../closing-is-a-record.md) decides which terms hold, in place of hosts' memories, pins and revocations. Its tests are `tests/broker/directory/test_closings.py` and `tests/host/models/test_closed_builds.py`.
