# 2475: a restore and then a rotation locked out a member who was newer than the backup (fixed)

**Found by** a tester of the fix of 1620, which is the same in the other order.

**How it showed.** A customer joined after a backup. The brokers were restored, and `convoy rotate` ran before she dialled again. She was told to ask for an invitation. No data was lost.

**Cause.** `keys.json` was written only as an intermediate was voided, from a directory that had lost her key by then.

**Fix.** Each broker appends every key that it certifies, sees or finds in the directory to `keys-CLUSTER.jsonl` in its credentials. After a start, it gives the directory those that it lacks. `keys.json` is still read.
Rewriting one list each time was not chosen, as a pool of short-lived hosts would make that quadratic.

**Cost.** About 300 bytes for each key, for good. The write is on the event loop, and the sync follows within 2 s in a thread. If `credentials` is restored too, no record is left anywhere, and she needs an invitation.

**Test.** `test_a_key_that_is_newer_than_the_backup_outlasts_a_restore_and_then_a_rotation`.
