# 421. A build that one host had closed opened on another, with its successor

**How it showed.** An owner closed a model on one host, replaced the file, and opened the model again. Another host then ran new runs on the withdrawn build:
if a run had pinned it before the closing, or if that host had been down meanwhile. Both were found by a tester (a model) of operating.

**Cause.** A replaced build's terms were each host's own memory. A host that was down had never heard of the closing, and since the fix of
[173](173-stale-terms-closed-a-pinned-build.md) any pin outweighed what a host had heard.

**Fix.** A host states the terms on which it last held each build, beside those of its models (`host/former.py`). The directory keeps them and the other
hosts apply them, as they do any terms. It remembers them for a model's last eight deleted builds too, as another host may be down for longer than it keeps a build.
A host on which the file outlives such a statement ignores it. Otherwise a model that is opened in the middle of a roll-out would strand the runs that then pin the old build.

| Not taken | Why |
| --- | --- |
| Brokers allow only what all offers of a build allow | It ends when the host that knows is down, or has deleted the build. |
| A build that was replaced while its host was stopped serves only those who pin it | Hosts that get their models with a restart would never serve a rerun. |

**Cost.** A statement grows by one entry for each remembered build whose terms differ from its model's.

**Since 0.6.0** [the record of closings](../closing-is-a-record.md) decides which terms hold, in place of hosts' memories, pins and revocations. Its tests are `tests/broker/directory/test_closings.py` and `tests/host/models/test_closed_builds.py`.
