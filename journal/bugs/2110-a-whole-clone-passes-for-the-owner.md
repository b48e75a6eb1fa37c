# 2110: a whole clone passes for the archive's owner

**Fixed.** For a clone that needs no override, see 2622. Found by a review of the archive's design.

**How it showed.** A trial on machines with the real ones' ids, host names and folders overrides while the real brokers are down. Its deletions then reach the archive. So do those of a clone that needs no override, until the real cluster next marks.

**Cause.** Its disks, its machines' names and its operator's commands are those of a restore in place.

**What was weighed.** A claim after every override would close the first case, but would stop archiving after each restore by the released manual. Inodes are cloned with a disk, and hardware ids change when a real machine is replaced, and are often unreadable. Only a claim after every start would close the second case. Two were tried. Requiring the marked entry in the log failed 4 tests and did not stop the clone. Requiring a claim for every change stopped it, and failed 8.

**Fix.** An override lets brokers only add batches. Removing a file needs a claim, which leaves the file `claimed-ERA`.

**Cost.** One command after a restore. The real brokers must claim too after such a trial.

**Tests.** `test_a_trial_on_cloned_machines_deletes_nothing_while_the_real_brokers_are_down` and others in `tests/broker/archive/test_clones.py`.
