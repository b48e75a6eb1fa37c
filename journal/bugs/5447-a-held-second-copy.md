# 5447: A new second copy is held into the same timeout (open)

**Found** by a tester of the last fixes. 0.7.0 does the same.

**How it shows.** An open model has a timeout of 1.2 s. During an outage its second copy's host dies, and the outage ends as the new copy starts. Both copies trip at the same step, and the run finishes with changed rows and no note.

**Cause.** `Waits.were_shared` skips a wait that ended before a copy was 1 s old. But `Feeder._aged_limit` holds that copy before the very step of the wait, for up to 3 s.

**Fix.** None yet. Count a wait if `ended_s + apart_s > since_s + _WAIT_S`, and start a replacement only once the last wait has aged.

**Test.** `test_a_copy_that_is_held_there_has_shared_the_wait`, which is expected to fail. It shows the cause, and not a whole run.
