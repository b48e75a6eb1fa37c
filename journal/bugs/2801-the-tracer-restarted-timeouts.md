# 2801: The tracer began a program's timeout anew (fixed)

**How it showed.** A program that waited 1 s took an answer that came after 1.4 s, as a child had ended meanwhile. The run finished with wrong rows. Found by a tester of the fixes of 2141, 2452 to 2456 and 2640. It was never released.

**Cause.** The ignored SIGCHLD woke the call, and the tracer restarted it with its whole timeout.

**Fix.** The tracer is gone, which reopens [2141](2141-calls-without-libc-are-not-watched.md).

**Test.** `test_a_program_does_as_it_would_elsewhere`, with "a timeout".

**Before the fix,** the test was seen to fail: each step waited out all its restarted timeouts, and the run did not end in time.
