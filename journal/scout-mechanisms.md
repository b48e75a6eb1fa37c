# How a scout gets back to the proven step

## The problem

Every round, a scout must start from its group's last proven step. At 60 ms that is about 14 rounds a second for each of
4,000 groups. A fixed cost of 1 ms a round is therefore 56 cores, before any model has taken a step.

## The options

- **fork**: a new sealed fork each round, which never returns to Python.
- **state**: one long-lived sealed fork that rewinds with FMI's get and set state (`bench/state_rewind.c`).
- **memory**: one long-lived sealed fork that rewinds its own memory. It write-protects all private memory, notes the
  pages that fault, and from then on copies those pages at each checkpoint and rewind.
- **chosen**: memory, with fork as the fallback.

A long-lived scout also repeats the real steps since its checkpoint.

From `bench/scout_mechanisms.py`, on a shared 32-core Xeon virtual machine. Each cell has a round's median time in ms,
its CPU in ms (worker and scout together, with the real steps), and the scout's private memory in MB. In two other runs
the machine was oversubscribed: the CPU figures were up to twice as high, and fork took up to 12 ms even for `driver`.
Differences among the last three columns are noise, except for `cells_heavy`.

| Model | Window | Proven | Guesses | fork | state | memory | chosen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| lag3 | 64 | 4 | change | 2.09 / 2.79 / 1.0 | 0.14 / 0.16 / 1.2 | 0.10 / 0.12 / 1.2 | 0.13 / 0.15 / 1.2 |
| driver | 256 | 8 | change | 2.36 / 3.14 / 1.0 | 0.25 / 0.25 / 1.2 | 0.19 / 0.22 / 1.3 | 0.19 / 0.22 / 1.3 |
| cells | 256 | 8 | change | 3.23 / 4.04 / 1.1 | 0.82 / 0.91 / 1.3 | 0.81 / 0.85 / 1.3 | 0.80 / 0.84 / 1.3 |
| cells | 1024 | 72 | change | 5.18 / 5.93 / 1.1 | 3.08 / 3.19 / 1.3 | 3.05 / 3.12 / 1.4 | 3.17 / 3.49 / 1.4 |
| cells | 1024 | 72 | hold | 0.48 / 0.57 / 1.3 | 0.52 / 0.62 / 1.4 | 0.49 / 0.60 / 1.4 | 0.51 / 0.60 / 1.4 |
| cells | 4096 | 195 | change | 13.87 / 14.93 / 1.1 | 11.64 / 13.11 / 1.4 | 11.45 / 11.67 / 1.5 | 11.46 / 11.78 / 1.5 |
| cells_finest | 64 | 8 | change | 74.79 / 75.98 / 1.1 | 78.59 / 79.74 / 1.1 | 78.22 / 78.30 / 1.2 | 72.63 / 74.13 / 0.9 |
| cells_heavy | 256 | 8 | change | 8.69 / 11.17 / 3.7 | 9.92 / 11.89 / 96.6 | 1.64 / 1.89 / 8.8 | 1.60 / 1.79 / 8.8 |
| cells_heavy | 1024 | 72 | change | 23.48 / 26.45 / 11.9 | 12.42 / 14.01 / 96.6 | 7.70 / 8.41 / 28.8 | 7.01 / 7.77 / 28.8 |

A step of `cells` costs 2.5 µs, and one of `cells_finest` 1 ms. `cells_heavy` has 50 MB of state, and its step then cost 4 µs.

## Why memory

- It matches state on small models, at a twentieth of fork's CPU for a short window.
- With 50 MB of state it takes a sixth of the CPU of either, for a window of 256, because it copies only what the window touched.
- It needs nothing from the model. Of 65 public FMUs, only 12 restore their state exactly in a fresh process. 64 of the 65 were
  scouted for 40 rounds with random guesses, two instances in a group (the other takes over 50 ms a step). Each kept one process
  throughout, and no scouted row differed from the real one.
- State would need `noSetFMUStatePriorToCurrentPoint = false`, which stops some real models (see native-loop.md).

Fork stays as the fallback, and is the same code without the rewinding. It is used when a model changes its memory map
soon after each of three forks, or when repeating the real steps usually costs over 3 ms, as with `cells_finest`.

## A fork from Python, or in native code

The design assumed that a fork should never return to Python. The column `python` of the same benchmark tests that, with `os.fork` and a child
that steps through the ordinary call. At 6cfbf20, a round's median time and CPU in ms:

| Model | Window | From Python, unsealed | Native fork, sealed | memory |
| --- | --- | --- | --- | --- |
| lag3 | 64 | 2.66 / 2.96 | 2.92 / 3.96 | 0.17 / 0.20 |
| cells | 256 | 3.53 / 3.58 | 3.49 / 4.46 | 1.27 / 1.22 |
| cells | 1024 | 6.55 / 6.82 | 6.69 / 7.92 | 3.77 / 4.05 |

So native code does not make a fork cheaper: ours costs about 1 ms more CPU, with its seal and its shared timeline. What it buys is a
process that makes no system calls of its own, and so can be sealed and rewound.

## Not computing the same rows again

A scout rewinds only when it must. If the real steps and the new guesses agree with all that it has computed, it adds
the new rows alone: the row "hold" above, 0.6 ms against 3.5. That is the best case, a group whose inputs have stopped
changing. Otherwise it goes back to its last checkpoint before the first changed input.

We had left that out, expecting checkpoints along the window to cost more than they save. A trace showed that the first 4 to 77% of a window's
inputs were unchanged, by group, while whole windows were reused for at most 13% of the rows. A checkpoint copies only the dirty pages, so a scout
now keeps up to 8, at least a sixteenth of a window apart, and spaced so that they take at most 5% of its time. It no longer repeats the
real steps when a checkpoint lies past them. A model that dirties over 256 KiB keeps one checkpoint, as before.

Scout steps for each real one, weighed by CPU, with the real scouts under `bench/scout_rounds.py --seed 5 package whole-windows`:

| | driver | driver, 50 µs | thermal | thermal, 50 µs | night-0 | night-4 (50 µs) |
| --- | --- | --- | --- | --- | --- | --- |
| Whole windows | 16 | 16 | 22 | 19 | 15 | 18 |
| From the first changed input | 14 | 14 | 17 | 15 | 13 | 14 |

That saves 12 to 23% of the steps, for about 0.4 MB more in a scout of `cells`, so it was kept. It counts steps, and not the checkpoints' own time.
The pace did not change beyond the noise, since the group that holds a loop back is the one whose inputs change nearest the front.

## The seal

Seccomp allows the scout's two pipes, writes to standard output and error (both point at `/dev/null`), clocks, and, for
plain forks, private anonymous memory. Shared mappings are made read-only, and only Convoy's own `mprotect` call is let
through. All other files are closed, or a scout would keep its dead worker's sockets open.

## What went wrong, and wrong guesses

- A fork was expected to cost 0.5 ms, as measured before the design. A round with one costs 2.7 ms more CPU than a
  round without. The earlier figure was for the fork; a round also has the faults on both sides, the seal and the exit.
- A forbidden call was expected always to reach the scout's handler. A model that creates a thread vanishes without a
  word, as `pthread_create` blocks signals, and a write to shared memory looks like any crash. Both retried for ever. A
  death before the window's first row, which is no guess, now counts against the model too.
- Looking for threads right after initialisation denied scouts to a PythonFMU model in 77 of 200 tries, for a thread
  that was about to end. Threads now get a quarter of a second: 0 of 200.
- The thread's control block cannot be write-protected, as the kernel writes its restartable-sequence area. Those pages
  are always copied.
- Dirty pages stay writable, so a model that wanders through a large state would come to copy all of it. Every 16 rounds,
  the pages that a window left unchanged are protected again.

## How a model can tell

A proof holds only if a scout computes what its real unit will. So a scout gets the answer that its unit would get from each system call, or is ended.
A model can still tell the two apart: by memory that a fork wipes, by addresses or uninitialised memory, by asking for its signal handlers, by a
shared mapping that changes, or by a write that the real disk refuses.

If a host's probe sees that, the build gets no scouts. If it first shows in a run, the loop's other real units may have stepped on the scout's
rows. Those steps are found and undone, and none is saved. From then on the build gets no scouts in any run, as its hosts note it in their `data`; export a mended one.
Only going without scouts rules such steps out, as waiting for each real row takes a round trip.
