# 2800: The tracer cut a program's calls short (fixed)

**How it showed.** A program's child ended during a blocking call. A `write` of 200,000 bytes moved 69,632, `recv` with `MSG_WAITALL` came back short, and `epoll_pwait2` failed. The runs finished with wrong rows. Found by a tester of the fixes of 2141, 2452 to 2456 and 2640. It was never released.

**Cause.** A signal that is ignored still wakes a traced process. The tracer mended only `EINTR`, and only for the calls that it knew.

**Fix.** The tracer is gone, which reopens [2141](2141-calls-without-libc-are-not-watched.md).

**Test.** `test_a_program_does_as_it_would_elsewhere`, with "a whole receive".
