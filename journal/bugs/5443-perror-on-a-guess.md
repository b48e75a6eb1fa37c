# 5443: A forbidden call on a guessed input fails a coupled run (fixed for `perror`, open for a dump)

**Found** by the tester of the fixes to bands.

**How it showed.** A model called `perror` and exited, on an input that only a guess had. The run failed, saying that it uses files (system call 32).

**Cause.** glibc's `perror` calls `dup(2)` while stderr is unused. A forbidden call is a strike even on a guess, so the fix of 5402 missed it.

**Fix.** The seal lets that `dup` fail, and `perror` then writes to stderr itself.

**What stays.** Any other forbidden call on an error path, such as an open model's dump, still fails the run. Counting it as the model's failure would cut the window there, and windows decide bits. But whether a scout meets such a call can depend on its process: libc makes many only once, and a runner's scout may do what an open one may not. A fault could then change a finished run's bits, which is worse than this failure.

**Test.** `test_a_scout_may_be_first_to_call_perror` and `test_a_check_that_the_signal_always_passes_fails_no_run`, whose case with a dump is expected to fail.
