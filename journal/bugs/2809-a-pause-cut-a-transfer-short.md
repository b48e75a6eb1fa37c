# 2809: A pause cuts an open model's transfer short (fixed)

**This mechanism was deleted in 0.7.0.** See [two copies, and few watchers](../open-models.md).

**How it showed.** A host was paused between the two halves of an answer that a model awaited with `MSG_WAITALL`. The model got half. Wrong rows were served, and the run then failed as not repeating itself. 7361b0ec does the same. Found by a tester of the fixes of 2141, 2452 to 2456 and 2640.

**Cause.** A call that has moved some bytes gives their count when it is stopped. [The watch](../hosts-trouble.md) went on only after `EINTR`. Writes to pipes and sockets were cut likewise.

**What we tried.** The watch moved the rest with further calls. It first ruled out the reasons that a sound host has too: a descriptor that does not block, a handler that ran, a pending error, urgent or ancillary data, and a socket that keeps messages apart.
We took that out before any release, as two calls are not one:

- It gave wrong rows with no fault, since a descriptor's number can name another file by the second call ([3060](3060-a-finished-receive-read-the-next-socket.md)).
- It dropped the ancillary data of the rest ([3061](3061-a-finished-receive-dropped-descriptors.md)).
- It still cut a transfer if the pause outlasted the socket's timeout ([3062](3062-a-long-pause-still-cut-a-transfer.md)).

**Fix.** The model gets what the kernel gave, and its copy is ended as a fault of the host before its answer leaves. `native/pauses.c` asks for all three of these:

1. A blocking transfer came back short, and not at a stream's end or a message's.
2. The model did not go on from the byte at which it stopped. So one that loops on the count, as POSIX asks and stdio does, loses nothing.
3. The process was paused during that call ([3361](3361-pauses-stalled-sound-models.md)). A thread waits for no signal in `sigtimedwait`, which only a pause ends. A handler for SIGCONT would interrupt the model's waits, and its programs would inherit a blocked one.

Ending every paused copy that holds a pipe or socket would be simpler, but would stall sound models on a host that is throttled by pauses.
Under `fleet slow` for 20 s, a model that pipes 4 MiB through stdio in each step took 1,319 steps, with no rebuild.

**Cost.** A sleeping thread for each instance that has a process of its own, and a replay for each cut. A model that ignores the count, or receives the rest elsewhere, stalls while pauses keep cutting it ([3490](3490-every-copy-is-cut.md)).

**Not covered,** by reading, and counted under [2141](2141-calls-without-libc-are-not-watched.md): programs, Wine, `sendfile` and `splice`, and a stop that is taken back before the process has had a core on which to stop.

**Tests.** `test_a_pause_cuts_no_transfer_short` has the same seven calls as before, but now pauses one copy of each, as no rebuild helps if every copy is cut.
`test_pauses_in_every_copy_stall_no_model_that_lost_nothing_by_them`.
