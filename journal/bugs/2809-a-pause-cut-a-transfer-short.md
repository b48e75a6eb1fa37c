# 2809: A pause cut an open model's transfer short (fixed)

**How it showed.** A host was paused between the two halves of an answer that a model awaited with `MSG_WAITALL`. The model got half. Wrong rows were served, and the run then failed as not repeating itself. 7361b0ec does the same. Found by a tester of the fixes of 2141, 2452 to 2456 and 2640.

**Cause.** A call that has moved some bytes gives their count when it is stopped. [The watch](../hosts-trouble.md) went on only after `EINTR`. Writes to pipes and sockets were cut likewise.

**Fix.** The watch moves the rest. It first rules out the reasons that a sound host has too: a descriptor that does not block, a handler that ran, a pending error, urgent or ancillary data, and a socket that keeps messages apart. Once a socket's timeout is over, it takes only what is there.

**Cost.** Each write of an open model reads the clock. A pause begins a socket's timeout anew, as it does after `EINTR`.

**Not covered.** Terminals, `MSG_PEEK`, `sendfile` to a socket, and all that [2141](2141-calls-without-libc-are-not-watched.md) lists.

**Test.** `test_a_pause_cuts_no_transfer_short`.
