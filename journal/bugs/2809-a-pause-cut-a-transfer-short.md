# 2809: A pause cuts an open model's transfer short (open)

**How it showed.** A host was paused between the two halves of an answer that a model awaited with `MSG_WAITALL`. The model got half. Wrong rows were served, and the run then failed as not repeating itself. 7361b0ec does the same. Found by a tester of the fixes of 2141, 2452 to 2456 and 2640.

**Cause.** A call that has moved some bytes gives their count when it is stopped. [The watch](../hosts-trouble.md) went on only after `EINTR`. Writes to pipes and sockets were cut likewise.

**What we tried.** The watch moved the rest with further calls. It first ruled out the reasons that a sound host has too: a descriptor that does not block, a handler that ran, a pending error, urgent or ancillary data, and a socket that keeps messages apart.
We took that out before any release, as two calls are not one:

- It gave wrong rows with no fault, since a descriptor's number can name another file by the second call ([3060](3060-a-finished-receive-read-the-next-socket.md)).
- It dropped the ancillary data of the rest ([3061](3061-a-finished-receive-dropped-descriptors.md)).
- It still cut a transfer if the pause outlasted the socket's timeout ([3062](3062-a-long-pause-still-cut-a-transfer.md)).

A sound fix needs evidence that the process was stopped, and must hold the file between the calls. A model that loops on short counts, as POSIX asks, is not affected.

**Test.** `test_a_pause_cuts_no_transfer_short`, which is expected to fail.
