# 2453: A pause reaches an open model that has any signal handler (fixed)

**This mechanism was deleted in 0.7.0.** See [two copies, and few watchers](../open-models.md).

**How it shows.** A model with an unused handler for SIGTERM got `EINTR` from `recv` when its host was paused. 456 wrong rows were served before its run failed as not repeating itself. Found by a tester of the fixes of 2011 and 2042.

**Cause.** `handles_signals` in `trouble.c` passes `EINTR` on if a handler exists, as the model may be waiting for it.

**Fix.** `sigaction` gives the kernel a handler of ours, which counts for its thread and calls the model's. `EINTR` is passed on only if the count has grown during the call. The model reads its own handler back.
A handler that was set without libc cannot be counted, so the old rule holds while there is one.

**Cost.** One more function call for each handled signal.

**Tests.** `test_a_pause_changes_no_row_of_a_model_that_has_a_handler` and `test_a_handler_that_runs_still_interrupts_a_wait`.
