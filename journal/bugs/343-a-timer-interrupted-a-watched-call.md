# 343: a timer made a watched call fail

**Fixed in 0.6.0** by [namespaces](../own-namespaces.md). Each instance has its own network, and no call is watched.
`tests/host/sandbox/test_fixed_ports.py` replaces the tests named below. The rest describes 0.5.0.

**How it showed.** A model with a 10 ms timer sent a datagram in each step. `sendto` failed with EINTR, and the run stalled near step 3,400 of 20,000.
Found by a tester (a model) of [stand-ins for ports](../fixed-ports.md), before any release had them.

**Cause.** A watched call waits interruptibly until its watcher has received it (`seccomp_do_user_notification` in the kernel). `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` holds only from then on.

**Fix.** A run's datagrams are not watched. A model's libraries get a `bind`, `connect` and `sendto` that repeat such a call (`fmi/native/steady.h`).
A wait for a TCP peer is still interrupted. The rare wait for room in a local socket's queue no longer is.

Python's `socket` was bound to libc's own calls before any model was loaded. The loader now rebinds it, and any other such library.

**What remains.** A program that the model starts has libc's own calls. The watch cannot help it, as it never hears of a call that is interrupted before it is received. Not watching programs
would bring back [241](241-fixed-ports.md), as solvers are programs. Preloading a library would miss static and 32-bit ones, and those that clear their environment.
A patch for Linux adds `SECCOMP_FILTER_FLAG_RESTART_BEFORE_RECV`, which would settle it. The test machine's 7.3 refuses a further flag.

**Tests.** `test_a_timer_interrupts_no_datagram` and the three after it, of which one is expected to fail, in `tests/host/sandbox/test_sockets_as_usual.py`.
`test_a_timer_interrupts_no_call_of_a_python_model` in `tests/fmi/sandbox/test_switchboard.py`.
