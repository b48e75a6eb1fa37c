# A contained model's clock is its run's

## The problem

A model that reads its host's clock has an input that no log records. We had four mechanisms against that, and each guessed:

- The probe, and each second copy, waited for the clock's next second, so that a seed from `time()` would differ. A seed from the date passed both (bug [661](bugs/661-a-seed-from-the-clock-passed-twice.md)).
- A restored runner's monotonic and CPU clocks went on from its image's, by offsets that the guard kept.
- An image from a host whose clock was ahead was refused, and `rdtsc`, `times` and `getrusage` ended a restored instance.
- Any reading made a group impure, though 18 of 80 public FMUs read a clock as they start, mostly to log it.

A watchdog model still failed its run whenever another supplier was cut off for 3 s.

## The rule

In a runner every clock shows the run's date, plus simulated time, plus 1 µs for each of the unit's readings, plus what it has slept. The sum of the last two lies in the unit, and so in its images and its scouts.
A reading that `runner/clock.c` does not answer reaches the guard, which knows no clock call any more. The group then starts again as an open one.
That one fallback serves a raw `syscall` instruction, a timed wait on a futex, a run from 0.6.0 that has no date, and a date that a host does not believe. No second path was kept for any of them.

| Choice | Taken | Not taken |
| --- | --- | --- |
| Where readings are answered | In the runner: libc's functions begin with a jump, as for files. It also catches libc's calls to itself, as from `clock` and `ftime`. | In the guard: a round trip through Python for each reading, and scouts have no guard. A time namespace: no wall or CPU clock, and it still runs in real time. |
| The tick | 1 µs, so two calls of `gettimeofday` always differ. Spinning for a second takes a million readings, or about 12 ms. | None: a spin never ends. 1 ms: a solver that looks at a timeout in each of 10,000 inner steps would see 10 s pass. |
| Sleeps | They move the clock by their length, and really sleep. | Skipping them: a model that polls for a file of its host's would spin, and one that sleeps for ever would burn a core until it counts as hung. |
| The date's grain | The second of submission. | Midnight would let `convoy reference` agree with a fleet all day without `--date`. But a licence that was installed this morning would lie in the future. |
| `rdtsc` | It traps in every runner, and the handler answers it. | Making such a model open would have been shorter, but takes its images and scouts. |
| A stale date at a host | The model gets the host's clock. One that reads none is not affected. | Refusing would fail every run that had waited for long, whatever its models do. |
| The manifest | `date` stands beside `scenario`. | Inside it, no two runs would have had the same scenario, and `compare` would list the date every time. |

The broker sets the date after it has taken the batch's digest, so a key still names the same scenarios on another day. Earlier rows for scouts are found by name, and never compared the plans. `tune` did, and now leaves the date out.

## What followed from it

- **The probe compares two runners** if a model that may read a clock differs outside one. Before, it was refused.
- **A platform must not follow the date.** It holds a digest of the probe's first rows. With a seed from the date, hosts that probed on different days would have had different platforms.
  So such a model takes four more steps 400 days earlier, and only outputs that agree go into the digest. Earlier, as more licences end than begin.
- **A wrong first try:** dropping all outputs from the digest once any differed. A model with a hidden `CPUtime` output would have changed its platform at the upgrade.
- **Another:** the runner's trial came second, so that the probe could skip its wait for contained models. That closed the spare instances by which a slow model's trials start side by side.
  The order is as it was. The wait remains only for a model that may read a clock and needs a process to itself.
- **The reference needs runners too.** It computed in Python's process, which has the host's clock. A unit that could tell now lives in a runner, and the scenario starts again if it turns out open.
  Other units stay where they were, as a step in a runner is a round trip on a socket.
- **A group with one open unit had no runner at all,** so a unit's clock would have depended on its neighbours. One that may read a clock now keeps its runner there.
- Faults no longer lift the traps. That was how a runner came to have its true `rdtsc` back after one `cpuid`.

## Cost

By `experiments/own_surroundings.py`, against 43f5ffa3, three times each in turn on four shared cores. Each figure is the best of seven.

| | Before | After |
| --- | --- | --- |
| A step that does nothing | 0.261 to 0.267 µs | 0.256 to 0.260 µs |
| One that calls `clock_gettime` | 0.43 to 0.48 µs | 0.27 µs |
| One that uses `rdtsc` | 0.28 to 0.29 µs | 1.83 to 1.85 µs |
| The probe of a model that reads no clock (best of three) | 0.48 to 0.99 s | 0.34 to 0.35 s |
| That of one that does | 0.81 to 0.84 s | 0.44 to 0.55 s |

The build after also had [units' own memory](own-memory.md), which has the starts and the images. The clock adds 8 bytes to a unit and one command to a start.

On two `exported` vehicles of 2,000 steps, whose 16 OpenModelica models now live in runners there, `convoy reference` gave 43f5ffa3's digests. It took 4.8 to 4.9 s against 6.6 to 7.0 s, but 8.2 to 8.5 s of CPU against 5.4 to 5.8 s.
Their platforms stayed the same, and a fleet gave those digests too, also for a run that 43f5ffa3 had begun.

## What is left

- A model that checks its licence again during years of simulated time sees it end. Its owner must set `images = false`.
- A copy's clock followed its policy, its restore and its neighbours, until [it became a fact of the run](a-units-clock-is-recorded.md).
- Hosts' files keep their true times, as does `/proc/stat`. Reading either makes a group impure.
- `convoy reference` does not know that an owner has set `images = false`.
