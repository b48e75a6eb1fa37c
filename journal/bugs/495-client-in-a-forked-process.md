# 495: A client never answered in a forked process

**How it showed.** A `Client` that a worker of `multiprocessing.Pool` had inherited hung for ever, whatever its `timeout_s`. And `close()` gave
another thread's call a `CancelledError`. Found by a tester (a model) of the clients.

**Cause.** The links and all timeouts live on one thread, and a fork copies no thread.

**Fix.** A session has such a thread for each process, made at its first call there. A child leaves its parent's sockets alone. A call that
`close()` cuts short raises `Unavailable`, which says if a change is in doubt, and a later one raises `Refused`.

**Cost.** Each child dials for itself.

**Rejected.** Refusing in a child. Working through a night's results in a pool is ordinary, and making it work took as few lines.

**Test.** In `tests/client/link/test_session.py`, by this bug's number.
