# 5443: `perror` on a guessed input fails a coupled run (open)

**Found** by the tester of the fixes to bands.

**How it shows.** A model calls `perror` and exits, on an input that only a guess has. The run fails, saying that it uses files (system call 32). With `fprintf(stderr, ...)` it finishes. To declare the input's limit does not help.

**Cause.** glibc's `perror` calls `dup(2)` while stderr is unused. A forbidden call is a strike even on a guess, so the fix of 5402 misses it. By reading, so does any such call on an error path.

**Fix.** None yet. A forbidden call could count only on exact inputs, as a failure does.

**Test.** `test_a_check_that_the_signal_always_passes_fails_no_run`, which is expected to fail. Its model calls `dup` itself, as the test's stderr may have been used.
