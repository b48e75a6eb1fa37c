# 2060: A call of an unlisted server after a run's stop fails the run (open)

**How it shows.** A stop ends a run at step 101. Its model calls an unlisted server only later, and the run fails "near or at step 2". Found by a review of 7361b0ec with directed tests.

**Cause.** `Stepper._advance` asks for missed servers once a slice, lays one on the slice's first step, and drops all its rows.

**No fix was tried.** The watcher would have to note the step of each call. Listing the server in `forward` avoids it.

**Test, expected to fail.** `test_a_call_of_an_unlisted_server_after_the_stop_does_not_count`.
