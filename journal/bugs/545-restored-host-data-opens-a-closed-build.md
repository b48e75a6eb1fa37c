# 545. A host whose `data` was restored from a backup opened a build that it had closed since

**How it showed.** An owner closed a build, replaced it and opened the successor. The host's `data` was then put back from before the closing, and the old build was open again.
Suspected by a tester (a model) of operating, and confirmed by the tests below. Emptying `data` was safe: see [541](541-a-closed-build-opened-with-its-hosts-end.md).

**Cause.** The host took back from the brokers only the terms of builds that its disk did not know. It then stated the disk's older terms under a higher revision.

**Fix.** A build's stored terms carry the revision of the host's statement at that time. If a later statement has other terms for a replaced build, those hold too, and the build counts as one whose terms are lost.
So a broker's word can only narrow it.

**Cost.** After such a restore, that build serves only the runs that pin it, until its file is put back.

**Not chosen.** Always applying the brokers' word: a lagging broker's narrower terms would close a build for good, and stall its runs.

**Since 0.6.0** [the record of closings](../closing-is-a-record.md) decides which terms hold, in place of hosts' memories, pins and revocations. Its tests are `tests/broker/directory/test_closings.py` and `tests/host/models/test_closed_builds.py`.
