# 2805: The tracer made a sound model hang (fixed)

**How it showed.** A shell script that read 2 MB with `while read` failed its run as hung, after 124 s. 7361b0ec took 8 s. Found by a tester of the fixes of 2141, 2452 to 2456 and 2640. It was never released.

**Cause.** Each system call stopped twice, and that time counted against `hang_timeout_s`.

**Fix.** The tracer is gone, which reopens [2141](2141-calls-without-libc-are-not-watched.md).

**Test.** `test_a_program_is_not_stopped_at_each_read` counts the stops, and not their time.

**Before the fix,** the test was seen to fail: the program was stopped at its reads.
