# 2110: a whole clone passes for the archive's owner

**Open.** Found by a review of the archive's design.

**How it showed.** A trial on machines with the real ones' ids, host names and folders overrides while the real brokers are down. Its deletions then reach the archive. So do those of a clone that needs no override, until the real cluster next marks.

**Cause.** Its disks, its machines' names and its operator's commands are those of a restore in place.

**What was weighed.** A claim after every override would close the first case, but would stop archiving after each restore by the released manual. Inodes are cloned with a disk, and hardware ids change when a real machine is replaced, and are often unreadable. Only a claim after every start would close the second case. None of these was built.

**Tests.** `test_a_trial_on_cloned_machines_deletes_nothing_while_the_real_brokers_are_down` in `tests/broker/archive/test_restored_brokers.py` is expected to fail.
