# An instance's ports

A model that starts its solver on a fixed port talks to whoever has that port ([241](bugs/241-fixed-ports.md)). The first fix watched the probe, and locked what that saw.
It left five ways to a wrong row or a stall: 241, [301](bugs/301-a-probes-solver-outlived-its-host.md), 302, 304 and 305.

| Option | Verdict |
| --- | --- |
| Watch every instance, and lock the real port | Right rows, but runs queue, and two units with one port cannot run on one machine. Kept for where a stand-in cannot be. |
| **A stand-in for each fixed address** | Chosen. No instance has the port, so there is nothing to lock, and what a killed one leaves is out of reach. |
| A stand-in only once the real port is taken | Not built. A model that dials before its solver has bound can reach one that took the port a moment ago. |
| A network namespace | Not built. It hides the network cards that node-locked licences name, and most containers and Ubuntu refuse it. |
| Changing the port in the model's memory | Not built. It needs no `pidfd_getfd`, but the model would see, reuse and save the changed number. |

**How.** A process that runs a model with a process of its own installs a seccomp filter, and hands its listener to an ancestor: the nursery, the probe or
`convoy reference` (`fmi/switchboard.py`). That borrows the caller's socket and makes the call with the stand-in, or lets it go on (`fmi/binds.py`).
It never blocks, so the nursery needs no threads. It releases an instance's locks when the listener hangs up, which is when its last program has ended.
It adopts orphans, as Yama lets only an ancestor look into a process. The test machine has no Yama, so that rests on the kernel's documentation.

**Real ports.** A probe that binds a port which it never dials, or that fails, is tried once more with real ports, and the model keeps those if they make a difference.
`convoy reference` probes a model when it first binds a fixed address, and starts the scenario again. With real ports, a clash ends the instance, and the nursery's later
workers lock that address before they load the build. Only a model whose probe did without is told that its port is in use.

**Cost,** on three cores of a heavily shared virtual machine. Models that share a process are not filtered.

| A datagram in each step | One call, µs | A run of 50,000 steps, computed twice, s | The same at `86f7b32`, computed once |
| --- | --- | --- | --- |
| None | | 1.3 | 0.6 |
| `send`, on a connected socket | Not stopped | 1.4 | 1.0 |
| `sendto` another program | 55 | 11.5 | 0.6 |
| `sendto` its own port | 95 | 17.4 | 1.0 |

Without `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`, as before Linux 6.6, the two calls took 180 and 250 µs. One process answers for a whole host, so it manages
about 10,000 a second. A model that is called from outside costs its probe a trial, which may last `hang_timeout_s`.
