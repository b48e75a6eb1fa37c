# Namespaces in place of intercepted calls

**The problem.** Instances shared their machine's network, and without namespaces its IPC too. A supervisor answered each `bind`, `connect` and System V key
([ports](fixed-ports.md)), and the loader replaced `rename` and `link`. Thirteen bugs stayed open, each for a call that was not seen or was disturbed: 241, 343, 347,
461 to 463, 475, 476, 590, 626, 628, 629 and 701. Six gave wrong rows.

**The rule.** An instance that could reach another gets a root, IPC and a network of its own. Its owner says what else it may reach. One whose imports
are all harmless gets nothing, so it runs in any container. We had turned network namespaces down because they cut off licence servers. The mistake was to want to find
those without asking their owner.

## Figures

Four cores of a busy virtual machine, with Linux 7.3. The first three rows are medians of `python -m bench instances`, once as root and once as an ordinary user.

| | 0.5.0 | Now |
| --- | --- | --- |
| Confining one of 300 live instances that bind one port | [2.5 to 3.6 ms](confinement.md), for every model, measured earlier | 6.8 and 7.0 ms; nothing for a harmless model |
| With a forwarded server | | 16.7 and 16.2 ms |
| A round trip to that server, which takes 24 to 36 µs directly | | 79 and 78 µs |
| A fleet's 300 runs of ten steps, each with a solver on one port | Not done after 100 s | 6.1 s, all with their own values |
| One run of 300 such units | Refused, by its limit of one a host | 7.8 s |
| 300 runs of a model that only opens a file, in turn | 4.6, 9.6 and 4.8 s | 5.0, 5.0 and 5.9 s |

We had hoped for 2 ms, which bare namespaces take. The root adds a folder and a mount for each of the 35 entries of `/` and `/var`. Its share was not measured apart.

## Files

| Option | Outcome |
| --- | --- |
| A mount each on `/tmp` and `/var/tmp`, as before | Linux renames and links nothing between mounts (626). |
| A new root of links into one mount of the host's | Not built. `realpath` and `/proc/self/maps` would give other names for the host's libraries. |
| **A new root that holds the instance's folders, with a read-only mount for each of the host's other entries** | One mount has all its folders, under short names that are the same everywhere. |

- The root is mounted over `/` before `chroot`. A plain `chroot` would leave it below the worker's folder, and Landlock's rule for that folder would then cover all the host's files.
- **Landlock stays, for another job.** As a fallback it left `/dev/shm` and `chmod` open, and that use is gone. But a read-only mount stops neither a write to a named pipe nor a `connect` to a socket file, and a later mount of the host comes writable.
  Hiding later mounts would break automounted tools, so that is done only without Landlock.
- `/run`, where most socket files lie, is the instance's own. Landlock stops the others from Linux 7.1. Before, those that are bound as the instance starts are covered.

## The network

| Option | Outcome |
| --- | --- |
| A veth pair, or pasta | Not built. One needs root and the other a program, and both would open every address unless filtered. |
| Forwarding from the agent | Not built. Probes and the reference would each need the same service, as they did the supervisor. |
| **A forked forwarder for each instance that lists servers** | The server's real addresses are put on the instance's loopback interface, so an answer that names one still works. Its name is in the instance's `/etc/hosts`. |

- The forwarder is not killed with its worker. It gets 2 s to pass on the last bytes, which may give a licence back, and the seat is free only after that.
- **A silent fallback is the new risk:** a model that misses its server may go on in a mode for demonstrations. So a model that uses any socket beyond its owner's lists is
  not offered until its owner has written `network`. We had thought a probe enough, but [runs must be watched too](bugs/820-a-missed-server.md). We first inferred misses from counters, which [had gaps](bugs/821-a-miss-that-counters-hide.md).
- `unconfined` counts only where namespaces are refused, so one `host.toml` is as safe as can be on unlike machines.

## What it costs

Owners must list their licence servers. A server cannot call a model back, a licence that is tied to a network card needs `network = "host"`, and a forwarded `connect` succeeds even if the
server is down. In a container, a model that only opens its own log needs a line: of 47 public FMUs, [30](confinement.md) would. [741](bugs/741-locks-and-process-names.md) remains.

**What failed.** The first trial of whether namespaces work had a fault of its own. It passed for a refusal, and 16 tests skipped. A test now compares it with `unshare`.
