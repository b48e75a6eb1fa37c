# 2741: A binary clock's stamps were moved, as they look like shifted singles

**How it showed.** A 100 Hz task was stamped by a 32,768 Hz clock, counted from its first stamp, and printed with `%f`. 1,840 of 2,000 steps got a row from their future. Found by a tester (a model) of the fix of 2491, on a fleet.

**Cause.** Singles that were shifted to 0 lie on a binary grid near round times, and so do such stamps. The files of 2321 and 2490 both have 0.010009765625 as their second time, which one means as 0.01 and the other as written.
Every rule that chose between the two bred the next bug.

**Fix.** Three guesses are gone from `meant_times.py`:

- The grid of shifted singles, with its test for early times.
- A single's reach for columns that are no singles. It also moved a logger's late stamps. Printed times now get it only if each is its tick as a single.
- A sum's period from rows other than its first, where the period has itself been rounded.

What is left near a clock's ticks is only noted, by `doubtful_times.py`, as a period and the largest error. The resolver knows the step and the inputs' types.
It refuses a run in which a value jumps within that error after a step. `round_times = PERIOD` or `round_times = 0` settles the whole table, with no guess.
That covers MAT and MDF files, and integers in interpolated tables, which the earlier refusal did not.

| Option | Why not |
| --- | --- |
| A better guess | The numbers are the same. |
| Refusing in the reader | It knows no step, so it refused runs whose rows were not in doubt (2747). |
| Refusing every time that is just after a step | Every bus log has those. |
| A key that only says "rounded" | The period would still be a guess. |

**Cost.** `Series` gains `roundings`, which a key's digest leaves out. Plans are unchanged. A million doubtful times take about 0.2 s more to read.
Shifted singles, and a periodic task's binary stamps, need the line. So do logs whose jitter is as small as a single's rounding.
These are the refusals among 1,000 tables of each kind from the property test, of which half have at most 20 rows:

| Times | Refused |
| --- | --- |
| An uneven binary clock | 0 |
| Doubles, also with few digits | 16 |
| Singles | 33 |
| Jitter of 1 to 500 µs | 242 |
| A task on a binary clock; counted from its first stamp | 394; 681 |
| Shifted singles | 606 |

With jitter of up to 50 or 500 µs in every row, none of 400 logs of 40 to 20,001 rows was doubted. With up to 5 µs, nearly all were.

**What remains.** Interpolated values follow doubtful times as written, so they lag or lead by the rounding error. Times that are all whole milliseconds are believed.
So are singles that were shifted from beyond 131,072 s.

**Test.** `tests/scenario/read/tables/test_doubtful_times.py`, whose first test draws tables in every way that has shown a bug.
