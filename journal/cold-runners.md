# One step in a cold runner

**The problem.** In exact lockstep a runner takes one step, and sleeps while thousands of others take theirs. An `exported` vehicle's step cost 1,510 µs in runners, of which the models had 810.
A prototype with the same FMUs and a process each took 590, and its models 400. Nobody knew why the very same code took twice as long.

**Method.** `experiments/cold_runners.py`: 1,600 watched runners on one core, 100 of each model. They get the inputs of the plain loop, and every row is compared. The figures are the runners' CPU.
The machine is a busy virtual one with no counters, so `perf` sampled by the clock. Builds ran side by side on three cores, three times, and changed cores each time.

## Where the time went

A unit's step took 65 µs cold and 24 warm: 39 in the model's code, 5 in libc and libm, 4.5 in the runner and 17 in the kernel. There were no page faults, and the seccomp filter took 0.8.

`smaps` gave the reason. Each instance had [a copy of its FMU](bugs/013-hard-links.md), so 100 runners of one model ran 100 copies of its code, and none was ever in a cache.

| Build | µs a step, by socket, 32 woken at once | One at a time | KiB of memory and page tables |
| --- | --- | --- | --- |
| Before | 59, 61, 64 | 68, 69, 70 | 1,084 + 112 |
| A shared library, and no needless trap on `cpuid` | 41, 41, 44 | 43, 48, 51 | 482 + 135 |
| Also a shared blank, and fewer page tables | 43, 44, 45 | 42, 46, 49 | 363 + 104 |

By mailbox a step takes 31 to 39 µs, or about 550 for a vehicle. The models, with their libc and libm, have 72% of that, the kernel 17% and the runner 11%.
Nearly half of the runner's part is its first instructions after a switch. So what is left is the models' own work, and the cost of a process each.

## A shared library

| Option | Verdict |
| --- | --- |
| Link to the unpacked model | Whatever damaged that would reach running instances of both lines. |
| Map the code again from a sealed file in memory | The kernel would guard it. But each instance would still write its copy, and images would need to know of it. Not built. |
| Link all files | A model that writes its resources would become open. |
| **Link the main library, among the runners of one line** | The first instance's verified copy gets a second name in the model's folder. Each later one verifies it again. |

Hard links once let writes through, as nothing saw them coming. A runner's guard does, and has always refused writes to a mapped file. It now also refuses `chmod`, and tells of only one link.
Open instances keep their copies. Lines share nothing, so damage to one library is outvoted on a single host too.

## The trap on `cpuid`

The kernel writes a register at each switch between a process with that trap and one without. [An earlier machine](cpu-and-bytes.md) took 35 µs for that, and this one 3.2 (a round trip by pipe: 2.6 µs without, 5.7 with). The trap on `rdtsc` costs nothing.
Code without the bytes of `cpuid`, and without `sysconf`, cannot meet it, and a pure runner gets no new code. So only other models have the trap now. Of the 17 exported ones that is the largest, by chance.

## Cheap models in groups

Warm, in blocks, a trivial unit's step took 105 to 170 ns alone, and 350 to 420 in a group of three. Each switch changed the working folder, four variables and two generators.
A model that may share a process opens no file, so one that names neither `rand` nor `getenv` cannot tell. Those steps now take 85 to 135 ns alone, and 71 to 80 in the group.

A model that never rounds took 290 to 320 ns, as its float flags differed from the loop's, and reading them after a change stalls the CPU. The flags now stay after a step, which leaves 240 to 310.

## What gained nothing

- **Prefetching** a line of each page of the model's heap and code, to walk the page tables in parallel: 43 to 50 µs against 41 to 54. All of its heap: 49 to 58.
- **Fewer page tables,** and sharing the pages of libc that each runner edits, saved a quarter of the memory and no time.
- **System calls that pass libc by,** in the mailbox's loop: 0.3% of the samples. The misses only moved to the next function.
- **Those calls, with no reading of the CPU clock and no switch of generators,** bound what the mailbox's loop can still give: 2 and 5% of the samples in two tries. Rarer readings would report a slow step late, so they stay.

In a fleet of 60 vehicles, with second copies, the runners' samples were: models 63%, their libc and libm 11%, the kernel 17% and the runner 9%. Most of the kernel's part is the switch itself.
