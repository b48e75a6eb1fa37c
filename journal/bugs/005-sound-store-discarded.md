# A sound store was called damaged, and discarded

**How it showed.** After 3 s of read errors all three brokers exited, and their next start set three sound stores aside.
Without any fault, a deletion during the scrub did the same to one.
Found by the directed tests of 0.4.0.

**Cause.** SQLite reports EIO on a read as `SQLITE_CORRUPT`. The broker believed it, and left a note that the next start
believed too. Apart from that, the two indexes that check each other were read in two transactions, so a commit could come between.

**Fix.** The indexes are read in one transaction. After a failed read the broker stops committing, drops all that it has in
memory, and opens the store again, once a second. A store is set aside only if it fails to load, or fails SQLite's integrity
check, before and after each of at least two whole readings without an error (`broker/damage.py`). A small store is read
until 500 reads have passed, or a disk that fails now and then could let it through by luck. An earlier release's note only
starts this check. A store that is set aside never takes an earlier one's name.

**Cost.** A read error costs a takeover of the broker's runs. The check reads a sound store once and a damaged one five times,
and the broker passes for dead meanwhile. It is skipped if even the first page could not be read when the error came. A sector that stays unreadable
keeps the broker out until it is given another disk.

**Test.** `test_brokers_outlast_read_errors_by_themselves_and_discard_nothing` in `tests/broker/storage/test_failing_stores.py`,
and those on notes, failing reads and the two indexes in `tests/log/test_disk.py`.

**Tried.** On paper, going on in place as after a failed write. But a write fails in one place, and a read in the middle of
any work, such as taking a run over, which would be left half done. A restart is a path that every fault test takes already.
