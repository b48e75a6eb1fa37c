# 3166: A wait gave no verdict if a finished run was deleted

**How it showed.** Found by a tester of the clients. A script fetched and deleted runs as they finished. `status --wait` then exited with 2, though all had passed.

**Cause.** Verdicts were asked for at the end, and a broker refuses the whole request if one run is deleted.

**Fix.** The wait judges each run when it sees its end. `Client.judge` asks again without deleted runs, which are `not judged`; so one that goes between the two requests fails the wait, but hides no other verdict.

**Cost.** Judging now takes turns with polling, so progress can show later.

**Test.** `test_a_wait_keeps_the_verdict_on_a_run_that_is_deleted_after_its_end` in `tests/client/api/test_commands_on_nights.py`.

**Other options.** Leaving a deleted run out would pass one that broke a limit.
