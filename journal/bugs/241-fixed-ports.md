# 241: an instance talked to the solver of another run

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

**What remains.** Where seccomp's notifications are refused, only the ports at which a probe listens are locked. Calls through io_uring and by undumpable programs are not seen,
nor is a run's datagram to a port that it has yet to bind. A tester (a model) showed wrong rows from an undumpable model on an ordinary user's host.
Listing its probe's sockets was not built, as their owner is hidden too. A call that is let through can reach a solver that binds in the same moment, if no probe or earlier clash has shown that port. Only the second computation guards against that.

**Tests.** `tests/host/test_fixed_ports.py`, `test_real_ports.py` and `test_sockets_as_usual.py`, and `tests/fmi/test_switchboard.py`. What is not seen is expected to fail there, but for io_uring.
