# 540. After a write-off, a newer disk could still lose with nobody named

**How it showed.** Whole machines were restored, and one was written off with the directory at no risk. A newer disk was put in, and its finished runs were then gone.
Two orderings were suspected by reading the fix of [404](404-a-harmless-write-off-favoured-a-backup.md). A search of 300 random orderings on a simulated cluster lost data in 7, and showed two more.
The first below was confirmed on a fleet.

| Ordering | Cause |
| --- | --- |
| The disk arrives before any halt | A replica let a master of any later era replace its saved records. |
| A broker learns of the write-off and of an earlier acceptance together | It could not tell which era the write-off had begun. |
| A second write-off follows | The eras that had spared the directory were worked out from counts, which no longer fitted. |
| An override in between had put the directory at risk | The disk rightly lost, but the next override did not name it. |

**Fix.** The broker that takes an override notes the eras that spare the directory, or all logs, and envelopes carry them. One rule, `LogState.given_up_before`, says which saved records a master
may lack. A replica halts by it, and a copy gives way by it. The override ranks the copies as they will then count, and names every broker whose saved entries the best one lacks.
An era that a broker cannot place, as when two histories had different overrides, still counts as giving records up. The disk is then named, if it is there at the acceptance.

**Not taken.** Keeping each write-off's list of spared runs. Only the last is kept, so after two a run may compute steps again, which the override says.

**Cost.** A field in the ledger and two in envelopes, with a number for each written-off broker. An override also names a backup whose entries an earlier one gave up, and must then be repeated.

**Tests.** `tests/broker/restore/test_newer_disks.py`, and `test_a_harmless_write_off_lets_no_backup_overwrite_a_newer_disk` in `tests/promises/test_restores.py`.
