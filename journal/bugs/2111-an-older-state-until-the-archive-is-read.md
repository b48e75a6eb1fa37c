# 2111: restored brokers showed an older state until they had read the archive

**Fixed.** Found by a review of the archive's design.

**How it showed.** For some seconds after an override, or while the archive was away, a finished run showed as under way, or as `cancelled` if somebody cancelled it. Newer batches were unknown, so a name or `last` gave an older one.

**Cause.** The brokers served their backup's state at once.

**Fix.** The entry that settles an override, or ends a doubt, marks every batch as unread. `ArchiveRead` clears them one by one, so a batch that cannot be read holds up no other.
Until then, its runs that have not finished show as `stalled`, waiting for the archive. An unknown id, and a name or `last` that would give a batch from before the override, get "try again". One archive's answer is enough, as a batch is sealed into all.

**What was weighed.** Serving nothing until every archive is read would let a dead archive stop the whole cluster. A flag in each broker's memory would come back at every start, and stall runs whenever the archive is down then.

**Cost.** A new entry, and a field in two others. With every archive away after an override, older runs go on but show no progress, and one that fails or is cancelled says so only later. New batches are not held up.

**What is left.** A list of batches is not held back, and lacks the newer ones meanwhile. Brokers that were restored with no override cannot know to wait.

**Tests.** `test_a_finished_run_is_never_shown_as_cancelled_while_restored_brokers_lack_the_archive` in `tests/broker/archive/test_restored_brokers.py`, and the one before it.
