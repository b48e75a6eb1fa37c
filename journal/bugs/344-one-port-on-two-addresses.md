# 344: port 0, and then that port on a second address, failed a run

**How it showed.** A solver listened at 127.0.0.1:0, and the model at the same port of 127.0.0.2, as servers for `localhost` do. Its `connect` was refused.
Found by a tester (a model) of [stand-ins for ports](../fixed-ports.md), before any release had them.

**Cause.** The second bind got a stand-in, to which calls to the first were led. With real ports, its own solver passed for one that a killed instance had left.

**Fix.** Stand-ins are gone, and `addresses.take` passes over a listener with the caller's own mark. It costs nothing.

**Tests.** `test_a_port_that_the_kernel_picked_may_be_bound_on_a_second_address` in `tests/host/sandbox/test_sockets_as_usual.py`.
