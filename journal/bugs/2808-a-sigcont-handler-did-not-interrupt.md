# 2808: A model's handler for SIGCONT did not interrupt its wait (fixed)

**This mechanism was deleted in 0.7.0.** See [two copies, and few watchers](../open-models.md).

**How it showed.** A model whose child woke it from `read` by SIGCONT went on waiting, and finished with wrong rows. Found by a tester of the fixes of 2141, 2452 to 2456 and 2640. It was never released.

**Cause.** The fix of [2453](2453-a-pause-reaches-a-model-with-a-handler.md) took every SIGCONT for the end of a pause.

**Fix.** Every handler that runs counts.

**Cost.** A model that handles SIGCONT learns of a pause, as it has asked to. Without `SA_RESTART`, its wait ends with `EINTR`, as in 7361b0ec.

**Test.** `test_a_handler_that_runs_still_interrupts_a_wait`.

**Before the fix,** the test was seen to fail: the wait never ended, and the case of SIGALRM passed.
