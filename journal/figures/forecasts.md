# Figures: forecasts

A record up to release 0.3.0, which is not kept current. Scripts are named as they are today. [Today's figures](../../docs/performance.md).

The aim is an error of at most 25% once a tenth is done. An error is the forecast finish less the true one, over the time from start
to finish. The cells for runs give the median size of the errors, and their range. No seed here was used in tuning, and every result
equalled the reference. "0.2.0" is that release's rule, applied to the same statuses.

**The whole night** on separate machines: the three nights of performance at scale, recorded with
`journal/experiments/forecast_trace.py` and scored with `journal/experiments/forecast_score.py`.

| Night | Its finish, at 10% | 0.2.0 | At 50% | Its runs, at 10% | Within 25% | 0.2.0 |
| --- | --- | --- | --- | --- | --- | --- |
| At `c97714f` | -12% | +35% | -13% | 5% (-50 to +55) | 390 of 400 | 312 |
| At `1575118` | -8% | +42% | -13% | 6% (-47 to +33) | 389 of 400 | 301 |
| The same with faults | +10% | +13% | -14% | 7% (-51 to +62) | 386 of 400 | 307 |

**On one machine,** by `journal/experiments/forecast.py ARGUMENTS --seed SEED`, on 4 cores of a 32-core AMD EPYC that was busy with other work.
Each seed is one fleet. Seeds 7304-7306, 7312, 7322, 7334-7336, 7371 and 7381 ran at `1575118`, and the others at `c97714f`, which has the
same forecast.

| Arguments | Seeds | A run took | Before | At 10% | Within 25% | 0.2.0 at 10% | At 50% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `thermal --steps 180000` | 7301-7306 | 81-133 s | -25 to +24% | 7% (**-29** to +17) | 5 of 6 | 16% (-39 to -2) | 4% (-15 to +5) |
| `driver --steps 180000` | 7331-7336 | 324-417 s | -23 to 0% | 7% (-8 to **+28**) | 5 of 6 | 21% (-23 to +38) | 2% (-2 to +5) |
| `delayed --steps 180000` | 7351-7353 | 47-51 s | +85 to +91% | 9% (-16 to +3) | 3 of 3 | 34% (-35 to -28) | 3% (-3 to +4) |
| `demo --runs 4 --steps 1500 --no-scouts` | 7341 | 23 s | +1% | 1% (-2 to -1) | 4 of 4 | 14% (+12 to +15) | 1% (+1 to +2) |
| `ring --steps 1000 --no-scouts` | 7342 | 62 s | +1% | +2% | 1 of 1 | +2% | 0% |
| `chain --steps 2000000` | 7361, 7362 | 37-38 s | -92% | **28%** (+27 to +29) | 0 of 2 | 5% (-7 to -4) | 2% (-3 to +1) |
| `demo --runs 6 --steps 180000` | 7371 | 82-152 s | -22 to -3% | 11% (-21 to +5) | 6 of 6 | 5% (-14 to +4) | 7% (-8 to +10) |
| `night --runs 12 --steps 60000 --host-cores 2` | 7311, 7312 | 173-346 s | -81 to -35% | 10% (-18 to **+54**) | 22 of 24 | 31% (-45 to +181) | 9% (-8 to +19) |
| `demo --runs 12 --steps 30000 --seats 2` | 7321, 7322 | 6-22 s | +4 to +132% | 21% (-10 to **+67**) | 15 of 24 | 7% (-20 to +14) | 4% (-1 to +18) |
| `demo --runs 60 --steps 1500 --seats 6` | 7381 | 1-3 s | -16 to +58% | **30%** (+2 to **+784**) | 21 of 53 seen | 57% (+12 to +118) | 16% (+2 to +31) |

| The finish of the batch | At 10% | 0.2.0 | At 50% |
| --- | --- | --- | --- |
| 4 runs in lockstep | -1% | +15% | +1% |
| 6 `demo` runs | -18% | +22% | -8% |
| 12 runs short of CPU | **+97%**, +9% | +917%, +175% | +4%, +10% |
| 12 runs with 2 seats | -12%, +7% | -35%, -27% | -6%, -4% |
| 60 runs with 6 seats | +7% | +16% | +1% |

**Limits.**

- A run that reaches its tenth within about five seconds is forecast too long.
- One run that is starved at the start of a crowded batch can put the batch's finish far too late, until it recovers.
- A whole night's last runs take longer than forecast, so halfway through its finish is put about 13% too early.
- Before submission, the forecast leaves out what scouts cost in a crowd. Only 13 of the 24 runs that were short of CPU ended within the
  range of their guess; all 105 other runs with a guess did.
- Before submission, it also leaves out that no group runs over 65,536 steps ahead of the saved step. That sets the pace of a long chain
  of cheap models.

## With the present scouts

The aim is an error of at most 25% once a tenth is done. At `bb4d220`, on unused seeds and five shared cores:

| Batch | Its finish at a tenth | At a quarter | At a half |
| --- | --- | --- | --- |
| 20 of `hard`, 16,000 steps | none until 16%, then **+26%** | -9% | -3% |
| 24 of `night`, 30,000 steps | +19% | +19% | +7% |
| 32 of `night`, 24,000 steps | **+102%**, and +22% 3 s later | +17% | +20% |

Of their 76 runs, 65 were within the aim (-36% to +36%). Forecasts of a whole night have not been measured with these scouts.

Of 12 tables of resolutions that `explain` suggested for the OpenModelica vehicles at `522a36d`, 10 took a time within the range that it gave.
One took 7% longer, and one **slowed** its run from 19 to 32 s, and is no longer suggested. Of five more, mostly for `hard`, four were in range and one 4% over.
The scripts are `journal/experiments/follow_advice.py` and `forecast*.py`.
