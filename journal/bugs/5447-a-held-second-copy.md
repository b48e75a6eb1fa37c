# 5447: A new second copy is held into the same timeout (fixed)

**Found** by a tester of the last fixes. 0.7.0 does the same.

**How it shows.** An open model has a timeout of 1.2 s. During an outage its second copy's host dies, and the outage ends as the new copy starts. Both copies trip at the same step, and the run finishes with changed rows and no note.

**Cause.** `Waits.were_shared` skips a wait that ended before a copy was 1 s old. But `Feeder._aged_limit` holds that copy before the very step of the wait, for up to 3 s.

**Fix.** A wait counts for every copy that began before its rows had aged, since only those can be held there. Whether the copy did wait is measured, as before.

**Not taken.** Counting every wait near one of the copy's own, whenever it was. A model that sleeps in its steps would then lose each second copy, even after the last row.

**Cost.** Sometimes one more replay after an outage.

**Test.** `test_not_if_an_outage_ends_as_a_new_second_copy_starts` tries 11 lengths of the outage. Without the fix, six give wrong rows.
