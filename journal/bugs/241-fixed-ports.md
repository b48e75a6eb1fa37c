# 241: an instance talked to the solver of another run

**Fixed in 0.6.0** by [namespaces](../own-namespaces.md). Each instance has its own network, and no call is watched.
`tests/host/sandbox/test_fixed_ports.py` replaces the tests named below. The rest describes 0.5.0.

**How it showed.** A model started its solver on a fixed loopback port, and used whoever had that port. Of two runs on one host, the one with
gain 7 finished with the other's 2 in 200 of 201 rows. Both of its computations asked the same foreign solver. Found by a tester (a model) of rows.

**Cause.** Instances have their own files and IPC, but share the network, and with it ports and abstract sockets.

**First fix.**

- The probe sees every `bind` of a trial and its programs, by seccomp's notifications (`fmi/binds.py`). An address that two trials ask for is
  fixed. One more trial is told that it is in use: a model that then binds another, and gives the same rows, is not limited.
- A host gives such a model one seat, so runs queue, and one that needs more instances than there are hosts is refused.
- An instance also locks its addresses before it is loaded (`fmi/addresses.py`), as does a trial before its `bind` goes on. That covers other
  models with the same port, other agents on the machine, and `convoy host check` beside a run. The lock is an abstract socket, so it has a
  port's scope and cannot go stale.

| Other options | Why not |
| --- | --- |
| A network namespace for each instance | It cuts off licence servers, on the network and on the loopback. |
| One only for models that pass the probe in it | A model may take its licence late in a run. |
| Listing the trial's listening sockets | It sees nothing just when the port is taken, as when two agents probe at once. |
| Watching every worker, and giving each `bind` a port of its own | It would need no probe and no seat. But `connect`, `sendto` and `sendmsg` must be redirected too, by a supervisor that lives as long as the worker. It was built, and [taken out](../fixed-ports.md). |

**Cost.** One more trial for such a model. It runs one instance a host, even if its port could be set by a parameter.
A run that needs one port twice on one machine, through two models or two agents, waits for ever and says why. A probe that finds the port in use
for all of `hang_timeout_s` records that as the model's problem, so the model is offered without snapshots.

**Second fix.** That saw nothing of an address that is bound only with other parameters or after the probe's steps, and `convoy reference` kept no instances apart.
Bugs 301, 302 and 304 to 306 were found in it. Now [every instance is watched](../fixed-ports.md), and locks what it binds.

**Third fix.** A run's datagram to a port that it had yet to bind was not seen. Now the `sendto` and `sendmsg` of a model's own process, Python's too, name each address to the watch
every 17 ms (`fmi/native/steady.h`). 50,000 steps with a datagram in each take 1.8 s from submission, computed twice.

A tester (a model) showed wrong rows from an undumpable model on an ordinary user's host. Its `bind` is seen, but not the address, so all such binds now share one lock, which one run has at a time.
That also holds up runs whose hidden binds are harmless ([476](476-protected-models-hold-each-other-up.md)). [473](473-a-hidden-port-lost-its-guard.md) was a hole in it.

**What remains,** and why.

| Not seen | Why not |
| --- | --- |
| A started program's datagram to a port that the instance has yet to bind | A filter cannot read an address, so it would stop every datagram. That made a run 20 times as slow, and let timers break it ([343](343-a-timer-interrupted-a-watched-call.md)). |
| A datagram from a socket that was connected early | See [475](475-a-socket-that-was-connected-early.md). |
| One hidden port in two units of a run | It looks like the netlink `bind` of any `getaddrinfo`. Refusing that would stop sound, protected models. |
| Where seccomp's notifications are refused, a port at which no probe listened | Nothing stops a call there, and a look afterwards comes too late. The only safe rule is one instance a machine of every model that could open a socket. |
| io_uring | Its requests are no system calls. Refusing it would break models that use it for files. |

A call that is let through can also reach a solver that binds in the same moment, if no probe or earlier clash has shown that port. Only the second computation guards against that.

**Tests.** `tests/host/sandbox/test_fixed_ports.py`, `test_real_ports.py` and `test_sockets_as_usual.py`, and `tests/fmi/sandbox/test_switchboard.py`. What is not seen is expected to fail there, but for io_uring.
