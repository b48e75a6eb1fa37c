# Turns overflowed, two batches shared one disk's room, and brokers grew

Found by the directed tests of 0.4.0: the first two by reading, the third by measure.

**Turns.** A turn was the master's epoch, shifted by 24 bits. Each override adds 2^32 to the epoch, so after 128 it no longer fitted
a host's 64-bit integer. Hosts only compare turns for equality, so a turn is now that number modulo 2^63, and copies' names keep all
of it. Test: `test_turns_fit_a_hosts_integers_after_any_number_of_overrides`.

**Disks.** Two brokers could each find room for a batch before either was committed. A batch's entry now says how many batches its
broker had counted, the most that it takes on a machine, and the least that it leaves on one. If the batches in between could
have taken what it leaves, the directory abandons it. Its client tries again by itself, and is refused if there is no room.
The cost is that second try, when batches overlap and a disk is nearly full. Test:
`test_two_batches_at_once_are_not_both_promised_the_same_room`.

**Growth.** With tracemalloc on three simulated brokers, over batches of 100 runs, leaving out the fake disks:

| What | Bytes a run and broker | Until |
| --- | --- | --- |
| The cache of final statuses | 800 | it holds 4,096 |
| The cache of batches' details | 200 | it holds 8 batches |
| The head of the run's log | about 1,300 | the run is deleted |
| The id and members of a deleted log | about 200 | never |

So the 3 kB were mostly caches that were still filling, and the index of what is stored. The last row is real growth: 30 MB a year
at 400 runs a night. A deleted log's id is what stops a broker that was away from bringing the log back. Once a whole batch is deleted, one
mark under the batch's id now stands for all its logs, in memory and on disk. What is left grows with batches, as the directory does.

Asking the directory in place of keeping marks would need none, but a directory from a backup would then spread a deletion that has been undone
([bug 394](394-a-backup-spread-an-undone-deletion.md)). Tests: `test_a_broker_holds_nothing_for_each_run_of_a_batch_deleted_long_ago`, and the one after it.
