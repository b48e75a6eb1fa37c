# 2807: A program's own SIGBUS was called a full disk (fixed)

**How it showed.** A program that read past the end of a mapped `memfd` stalled its run. Found by a tester of the fixes of 2141, 2452 to 2456 and 2640. It was never released.

**Cause.** The tracer looked the file's size up by its name, and took a file without one for the disk's fault.

**Fix.** The tracer is gone, which reopens [2141](2141-calls-without-libc-are-not-watched.md).

**Test.** `test_a_program_does_as_it_would_elsewhere`, with "a mapping past its file".

**Before the fix,** the test was seen to fail: the run stalled.
