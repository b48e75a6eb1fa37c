# 5603: A 0.6.0 cluster whose founders have all moved stays down after the upgrade

**Found** by a tester of the fix for [5284](5284-a-backup-from-0-6-is-let-in.md), which caused it.

**How it showed.** Each broker had got a new address with `broker add`. After the upgrade each said that it might be a copy, and waited for a call.

**Cause.** A store without a note called the address in the founders' list, which never changes. A broker that was no founder called none.

**Fix.** It reads the directory in its store, and calls the newest address there. It does not try older ones, as a backup may have been started on the machine that the broker left.

**Cost.** The first start after 0.6.0 reads the directory twice.

**Test.** `test_such_a_store_calls_the_newest_address_that_it_has`.
