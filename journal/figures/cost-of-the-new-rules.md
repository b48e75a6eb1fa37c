# What the new rules of 0.6.0 cost a small night

Sites, generations, warnings, the new ways of coupling and the loop's [command interpreter](../runner.md) are all on the path of a plain run.
`python -m bench night --runs 6 --steps 6000 --brokers 3 --seed 70108` ran in turns on an idle machine of 32 cores (AMD EPYC). Every result equalled the reference.

| | 7736882 | 55cb998 |
| --- | --- | --- |
| The batch | 10.0, 10.2, 10.0 s | 10.5, 10.9, 10.6 s |
| CPU of the whole machine | 39, 40, 41 s | 38, 42, 43 s |

So the batch takes 1.06 times as long. The changes were not timed one by one.
