# Windows models

## The problem

57 of the 171 exporters on the FMI standard's list name Windows and not Linux. A host refused their FMUs, and the engineer saw only "unknown model".

## Where the block loop runs

| Option | Verdict |
| --- | --- |
| Build the runner with mingw, as the prototype did | Not built. The loop ports easily, but scouts rest on `clone`, seccomp, page faults and passed descriptors. They would have been written twice, in raw system calls. |
| A Linux library that forwards each FMI call to a Wine process | Not built. A round trip between processes costs 13 µs, a step has three calls, and no scout could copy the model. |
| **Load the Linux loop into Wine's process** | A Wine process is a Linux process, with glibc in it. The loop and the scouts are the same files, built with `-DWINE`, which gives FMI's function pointers Windows's calling convention. |

Linux preloads that library. A Windows program of 30 lines, which mingw builds as a model is unpacked, hands it `LoadLibrary` and six more functions.
So installing Convoy needs neither Wine nor mingw, and they can be added later. Scouts, their seal and their rewinding worked at the first try.

## A Wine for each instance

The registry and all named objects live in the wineserver, so each instance needs its own. Wine's own set-up, `wineboot`, copies its libraries and starts services.
It is switched off. Drive `C:` is the unit's folder, `system32` is a link to Wine's libraries, and the registry has three keys. Wine starts inside the instance's usual namespaces.

The price is a bare Windows: no COM classes, no .NET, no services and no windows. A prepared prefix for each host was not tried. It would hold random identifiers, which differ between hosts.

## The platform

Wine has its own mathematics. The platform has a digest of Wine's core and C runtime libraries, and of mingw's. A fixed list was chosen over the files that a probe has mapped,
as Wine reads some libraries into anonymous memory. An FMU with a Linux library, or with sources that build, never runs under Wine.

## Outputs that do not repeat themselves

Some Dymola models have an output `CPUtime`. If two probes differ, two more find out in which outputs, and the model is then probed without those.
It is offered as repeatable if its policy publishes none of them, and they are then never read, or they would keep the initial values from settling. Probing only the published outputs was the other option. It needs a new probe at each change of policy,
and cannot tell the owner which name to leave out. If the difference reaches a published output later, the second computation fails the run, as for any model.

## Why a model is not on offer

A host sends one of five reasons, and never the text of its error, which may name files, libraries and licence servers. A broker passes it only to customers whom all the supplier's terms admit.
Only files that the host has begun to prepare are named. One that waits for a policy of its own is not, as `[defaults]` may not be meant for it.

## Measured

`experiments/public_windows.py` probed the FMUs with a 64-bit Windows library in the public collection of [the runner's page](runner.md#making-it-the-default). The FMI cross-check was too large to fetch, so none had `CPUtime`.

| Of 107 files | |
| --- | --- |
| Refused as on Linux: FMI 1.0, model exchange, or a misnamed library | 17 |
| Refused, as it needs Microsoft's debugging runtime | 1 |
| Do not start: two Overture wrappers of another program, which take no step on Linux either | 2 |
| **Step, repeat themselves, and have scouts that give their rows** | **87** |
| Of 82 with a Linux build that runs, the same bits for up to 300 steps | 80 |
| Of 23 that declare saved states, continue from one in a new process | 21 |

`experiments/wine_costs.py` ran the Linux and the Windows build of three public FMUs alternately, three times each, on a busy machine. Ranges are from the best to the worst.

| | Start, Linux | Start, Wine | Step, Linux | Step, Wine | Wine's own memory |
| --- | --- | --- | --- | --- | --- |
| VanDerPol (Reference FMUs) | 2 to 3 ms | 26 to 27 ms | 0.15 to 0.22 µs | 0.33 µs | 5.7 MB |
| HelloWorld (OpenModelica) | 4 to 5 ms | 32 to 33 ms | 0.38 to 0.41 µs | 0.62 to 0.63 µs | 6.7 MB |
| emachine (Dymola) | 8 to 11 ms | 78 to 92 ms | 0.46 to 0.65 µs | 0.85 to 1.08 µs | 27.8 MB |

The two builds come from different compilers. Memory is the process's unshared pages, without its wineserver's 2 MB. A block of steps costs 13 µs more, and a new scout takes 1.4 to 4.9 ms.

## Wrong guesses

- **A model that calls no server makes Wine call none.** Dymola's exports link the library for dialogues, and Wine then asks `localhost:631` for printers. Hosts refused all three. CUPS is now pointed at a path that cannot exist.
- **The seal needs no change.** Wine's heap grows by `mprotect`, which the seal forbids, so those three could not give their state. Under Wine it is now allowed outside shared memory.

## What is left

- There are no images, as part of the state is in the wineserver. Recovery is by replay or `exact_state`.
- Libraries for 32-bit Windows are refused. Only Debian 12's Wine 8.0 has been tried, and no result has been compared with real Windows.
- The independent checker cannot load a Windows library.
