# An instance's ports

Since 0.6.0, [namespaces](own-namespaces.md) replace all of this.

A model that starts its solver on a fixed port talks to whoever has that port ([241](bugs/241-fixed-ports.md)).

**The rule.** At every address, an instance finds what it would if its run were alone on the machine, and it never reaches another instance's socket. Where that cannot be had, it waits, or its run fails.
A probe's findings only make runs queue sooner. They are trusted in one case, between units of one run ([347](bugs/347-an-optional-port-mattered.md)).

| Option | Verdict |
| --- | --- |
| Watch the probe, and lock what that saw | The first fix. It left five ways to a wrong row or a stall: 241, [301](bugs/301-a-probes-solver-outlived-its-host.md), 302, 304 and 305. |
| A stand-in for each fixed address | The second fix, taken out before any release. See below. |
| **Watch every instance, and lock the real port** | Chosen. A model sees what it would in a plain loop. Runs queue, and two units with one port cannot run on one machine. |
| A network namespace | Not built. It hides the network cards that node-locked licences name, and most containers and Ubuntu refuse it. |
| Changing the port in the model's memory | Not built. It is a stand-in too, which the model would see, reuse and save. |

**Why stand-ins lost.** The watcher borrowed the caller's socket, and made each call with a port of the instance's own. Any number of instances ran side by side.
But a port's number is part of what a model and its peers say to each other, and a probe with default parameters cannot tell when it matters.
Within an hour, sound models that had run before gave wrong rows ([340](bugs/340-called-from-outside-with-other-parameters.md), [341](bugs/341-a-stand-in-changed-rows.md),
[342](bugs/342-no-way-to-the-real-port.md)), or failed or stalled ([343](bugs/343-a-timer-interrupted-a-watched-call.md), [344](bugs/344-one-port-on-two-addresses.md),
[346](bugs/346-a-bind-crashed-the-nursery.md)). Those needed no second instance, so they were worse than 241. Every datagram had to be watched, too.

**How.** A process that runs a model with a process of its own installs a seccomp filter, and hands its listener to an ancestor: the nursery, the probe or
`convoy reference` (`fmi/switchboard.py`). That reads the address, takes its lock, and lets the kernel carry the call out (`fmi/binds.py`).
It never blocks, so the nursery needs no threads. It releases an instance's locks when the listener hangs up, which is when its last program has ended.
The lock of a TCP port that the instance did not start with goes sooner, once that is vacant ([460](bugs/460-passing-ports.md), [464](bugs/464-a-port-that-was-checked-and-given-up.md)).
It adopts orphans, as Yama lets only an ancestor look into a process. The test machine has no Yama, so that rests on the kernel's documentation.

A clash ends the instance, and the nursery's later workers for that unit of that run lock the address before they load it ([348](bugs/348-one-clash-limited-a-build.md)).
Outside a probe, only the kernel tells a model that its port is in use. The `bind` of one whose probe did without is let through once a unit of its own run serves there ([470](bugs/470-a-port-was-said-to-be-in-use.md)),
or still has a connection there after 2 s ([477](bugs/477-a-port-that-was-kept-without-listening.md)). It then holds a share, which other runs take for a lock ([479](bugs/479-a-bind-without-a-lock.md)).
`convoy reference` probes a model when it first binds a fixed address, and starts the scenario again.

**Datagrams** are watched only in a probe, which is short, and must neither reach a run's solver nor take its own port for unused. A run locks what its probe needed before it starts,
and any other port as it binds that. The model's own process also names each address that it sends to. So only a started program's datagram before such a bind can go astray.

**Cost,** on a heavily shared virtual machine. Models that share a process are not filtered.

| 50,000 steps, with a datagram in each | With stand-ins, computed twice, s | Unwatched at `86f7b32`, computed once, s |
| --- | --- | --- |
| None | 1.3 | 0.6 |
| `send`, on a connected socket, which was never stopped | 1.4 | 1.0 |
| `sendto` another program | 11.5 | 0.6 |
| `sendto` its own port | 17.4 | 1.0 |

Now the run with a `sendto` to another program takes 0.6 s, computed twice, measured at another time.
A call that is stopped and let go on takes 55 µs, or 180 without `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`, as before Linux 6.6. A run still pays that for each `bind` and `connect`.
One process answers for a whole host, so it manages about 10,000 a second.
