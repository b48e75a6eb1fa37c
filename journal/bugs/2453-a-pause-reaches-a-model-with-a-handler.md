# 2453: A pause reaches an open model that has any signal handler (open)

**How it shows.** A model with an unused handler for SIGTERM got `EINTR` from `recv` when its host was paused. 456 wrong rows were served before its run failed as not repeating itself. Found by a tester of the fixes of 2011 and 2042.

**Cause.** `handles_signals` in `trouble.c` passes `EINTR` on if a handler exists, as the model may be waiting for it.

**What is left to try.** Wrap handlers in `sigaction`, and pass `EINTR` on only if one ran on that thread during the call.

**Test.** `test_a_pause_changes_no_row_of_a_model_that_has_a_handler`, which is expected to fail.
