# 2782: A dead archive keeps an override from being settled

**Closed,** as [brokers now only add to an archive](../add-only-archive.md). The rest is how it stood before.

**Open.** Suspected by a tester of the operator's tools, and shown in the simulator. An override has undone a batch's deletion, though some broker remembers dropping its logs. One of two archives is dead, and the other lacks the batch.
The override is not settled, so no queued run is admitted, until the dead archive is back or is taken out of each `broker.toml`. `convoy broker list` now says that; before, only the master's log did.

**What was weighed.** Neither was built.

- Taking the live archive's word would say "was deleted" of a finished batch whenever that archive is new, or is an empty mount point, and the only copy is in the other.
- Settling without that batch is unsafe as the code stands. Its runs that seem to wait would be admitted on dropped logs, and those with a log but no admission would halt the cluster as a loss. It needs a state of its own in the directory.

**Tests.** `test_an_override_settles_beside_a_dead_archive` in `tests/broker/archive/test_unable_brokers.py` is expected to fail. The next one follows the advice.
