# 5286: One damaged head of an ended run makes a whole store count as old (fixed)

**Who found it.** A tester (a model) of the operator's tools. It was in no release.

**How it shows.** One broker has a flipped bit in an ended run's head, and a second has one in another run's, or an emptied disk. All three halt as `data lost`, though every log has two sound copies. No row is wrong.

**Cause.** A start no longer reads shelved heads, so the damage lies unseen. One broker's refill makes the others read all theirs, and `Disk.head` then has the whole store opened as damaged. Two brokers are forgetful at once.

**Fix.** The commit that shelves a log copies its head to a second row, and the one that wakes it removes that. `Disk.head` falls back on this spare, and the next commit mends the first row from it.

| Option | Verdict |
| --- | --- |
| Check every head at a start | It undoes the quick start, and misses damage under a running broker. |
| Lose only that replica, and fetch it from a peer | A head holds votes, so the merge would need a life for each log. |
| Rebuild the head from its records, and check it by the shelf's digest | Not for a log that has left this broker, or whose promise is above its last epoch. |
| **A spare row** | Chosen. It needs nothing of the protocol, and no new table. |

**Cost.** A second head, of about 100 bytes, for each ended log.

**Left.** If both rows of one head are damaged, the store still counts as old. So it does if a start that must read every head meets a damaged one, as in 0.7.0. Nothing checks a spare until it is needed. A spare is no help against a bad page: see 5450.

**Tests.** `test_a_shelved_logs_damaged_head_costs_nothing_and_is_mended`, and `test_a_spare_head_is_never_older_than_its_log`.
