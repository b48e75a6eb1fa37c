# 3061: Completing a paused `recvmsg` dropped its ancillary data (fixed)

**How it showed.** A host was paused between two halves of an answer. The model got all the bytes, but not the descriptor that came with the second half. It was never released. Found by a tester of the fixes of 2800 to 2810.

**Cause.** The attempt at 2809 got the rest by `recvfrom`.

**Fix.** Transfers are no longer completed, which reopens [2809](2809-a-pause-cut-a-transfer-short.md).

**Test.** None of its own. That of [3060](3060-a-finished-receive-read-the-next-socket.md) fails if that code returns.
