# A command could sleep through SIGTERM or SIGHUP

**How it showed.** `test_a_signal_leaves_nothing_behind` timed out once. In a loop, `convoy reference` of two runs
ignored its signal at the 5th try, and in another at the 26th.
Found by a test that failed once.

**Cause.** Python handles signals in its main thread, which was waiting for the runs' threads with no timeout. A signal
that does not interrupt that wait is not handled until they end.

**Fix.** `in_parallel` wakes five times a second. The same loop then passed 60 tries.

**Cost.** None.

**Test.** `tests/client/base/test_parallel.py`.
