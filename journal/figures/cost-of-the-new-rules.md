# What the new rules of 0.6.0 cost a small night

Sites, generations, warnings, the new ways of coupling and the loop's [command interpreter](../runner.md) are all on the path of a plain run.
`python -m bench night --runs 6 --steps 6000 --brokers 3 --seed 70108` ran in turns on an idle machine of 32 cores (AMD EPYC). Every result equalled the reference.

| | 7736882 | 55cb998 |
| --- | --- | --- |
| The batch | 10.0, 10.2, 10.0 s | 10.5, 10.9, 10.6 s |
| CPU of the whole machine | 39, 40, 41 s | 38, 42, 43 s |

So the batch takes 1.06 times as long. The changes were not timed one by one.

## With runners, drivers and paced starts

The same way, in turn with `7736882` on a machine of 32 cores that ran nothing else. Every result equalled the reference.

| `python -m bench night` | Commit | The batch, s | CPU of the whole machine, s |
| --- | --- | --- | --- |
| `--runs 12 --steps 8000 --brokers 3 --seed 52817` | `7736882` | 14.4, 13.9, 13.9 | 100, 95, 97 |
| | `04296028` | 13.6, 12.8, 12.6 | 103, 100, 99 |
| `--runs 200 --steps 2000 --seed 77301` | `7736882` | 45.8, 38.1, 29.1 | 1,037, 881, 746 |
| | `f0e620b0` | 36.1, 28.3, 25.3 | 786, 696, 631 |

The second machine was itself short of CPU at first, and grew faster from run to run, which favours whichever comes later. Only its last two runs of the new code and its last of the old were undisturbed.
So the gain there is between 3 and 13%. The bytes on suppliers' links are unchanged, and the aims of half the CPU and two thirds of the bytes are far off.
