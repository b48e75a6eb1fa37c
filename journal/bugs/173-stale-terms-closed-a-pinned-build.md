# 173. What a host had last heard of another closed a pinned build

**How it showed.** A host was down while a model was opened on another, a run was accepted, and the file was replaced. No host would take
the run any more. Found by a tester (a model) of operating.

**Cause.** A replaced build keeps the terms of all hosts as its host last heard them. These were out of date, and went to the vault too.

**Fix.** A build's terms begin with its host's own, which always hold. The other hosts' no longer hold for a customer whose run pins the
build, as the run's acceptance shows that they had been opened. The present policy of every host still holds. Brokers pass on other hosts'
terms anyway, so this trusts them no further.

**Not taken.** Keeping only the host's own terms: a build that one host had always kept closed would open with its successor. Letting a pin
outweigh all terms: a broker could open any replaced build.

**Cost.** To other customers, and for reruns that the stale terms forbid, such a build stays closed.

**Since 0.6.0** [the record of closings](../closing-is-a-record.md) decides which terms hold, in place of hosts' memories, pins and revocations. Its tests are `tests/broker/directory/test_closings.py` and `tests/host/models/test_closed_builds.py`.
