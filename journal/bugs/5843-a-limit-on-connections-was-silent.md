# 5843: Past 1,024 forwarded connections, a run finished with other rows (fixed)

**Found** by a tester of the system's limits.

**How it showed.** A model asked its listed server in each step, and never closed its socket. From call 1,025 on it took the server for down, in both copies, with nothing said.

**Cause.** The forwarder reset further connections, and counted those that the server had long closed.

**Fix.** At the limit it lets go of the oldest that the server has closed. If there is none, or its own host refuses it a descriptor, it ends, and that kills the instance. The instance's log says why.

**Cost.** A model with more truly open connections no longer finishes.

**Test.** `tests/fmi/sandbox/test_forwarder.py`.
