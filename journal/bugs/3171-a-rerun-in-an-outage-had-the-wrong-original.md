# 3171: A rerun in a brief outage was compared with the wrong run

**How it showed.** Found by a tester of the clients. A failed, and its rerun B finished. `rerun B`, begun while the archive was away, finished with other bits and no note.

**Cause.** B's status was out of reach, so it was taken for an unfinished rerun, and handed on A.

**Fix.** That of 3163: `rerun` acts on no such status.

**Cost.** It waits up to 20 s for them.

**Test.** `test_a_finished_rerun_that_was_briefly_out_of_reach_is_the_original` in `tests/client/api/test_commands_on_nights.py`.
