# Forecasting a run's finish

**The aim** was an error of at most 25% once a tenth of a run is done, and some answer before it starts.

**Before a run, without scouts,** a loop steps at its maximum cycle ratio: the cycle with the most seconds of round trip
for each step of declared delay. Listing cycles is exponential, so `client/cycles.py` looks for a slower cycle with
Bellman and Ford's relaxation until there is none; a test compares it with listing them all. It was within 2% on four
lockstep runs, and within 1% on a vehicle with hose delays and bus periods.

**Before a run, with scouts,** there is no good answer. What they gain depends on the loop's dynamics, which are the
suppliers' secret. The guess of 8 steps a round trip was 8 times too slow for thermal vehicles and 2.6 times too fast
for those with a driver. So it is called a guess, is shown with a hopeful time and the lockstep time, and gives way to
the pace of earlier runs of the same loop.

**During a run.** The first version used the mean pace since the start, on the reasoning that what scouts gain varies
along a drive cycle and the latest pace would be noisy. That was wrong: the larger effect is the first half minute, in
which the window grows. Errors at a tenth of the run, from recorded traces at 60 ms:

| Run | Mean pace | Latest pace (10 s) | The faster of the two |
| --- | --- | --- | --- |
| thermal, 160 s | +72% | +16% | +16% |
| thermal, 203 s | +69% | +23% | +23% |
| driver, 373 s | +14% | -17% | -17% |
| driver, 437 s | +22% | 0% | 0% |

The last run was stopped at 90%, and its time is extrapolated. The latest pace does have dips: at a quarter of the last
run it was +39% off, and the mean +15%. The faster of the two avoids both faults, and the mean's memory of an outage
too. It is capped at twice the latest, so that a run that has really slowed down, or a client whose clock is off, is not
flattered for long.

On another seed, not used in choosing, it gave a median of 16% (worst +34%) for three thermal runs and 6% (worst -11%)
for three with a driver; the mean alone gave 76% and 22%. So one run of those six missed the aim. `bench/forecast.py`
still prints both plainer ways.

**Faster scouts broke it.** Once a thermal run took 105 s, its first tenth ended at 19 s, with the window at 3,300 steps
of an eventual 5,500, and the error there was +43 to +46%. Of ten recorded runs of five examples (seed 5), seven were over 40%
off at a tenth. Three ideas:

| Idea | Outcome |
| --- | --- |
| The pace is proportional to the window, and the window is heading for its CPU cap. | True of the pace. But the cap was 9,800 steps, and the window settled at 5,500 (thermal) or 800 (driver), where the loop's dynamics set it. |
| The pace grows in proportion to the time, for 450 round trips. | Fits `thermal` and `driver`, but `delayed` starts at a third of its final pace, and would be far too hopeful. |
| Multiply by (W round trips / the run's age) to the power a. | In a grid search over samples from 10% to 50% of each run, the mean squared error fell from 0.10 to about 0.017, with little between W = 700 to 1,300 and a = 0.2 to 0.3. |

The last is used, with W = 1,000 and a = 0.25. It is a fit, not a theory, and needs refitting if the window's growth changes.
On seed 9, all 11 runs with scouts were within 23% at a tenth; for `thermal` the median was 10%, against 45% for the latest pace.
The guess became 12 steps a trip, and the hopeful time 100. The pace of earlier runs was within 5% of those same runs, which
shows only that the loops are matched up; it has not been tried on new ones.

**Queues.** Dividing the steps left by the running runs' paces counts each new run's slow start as if it would last. With 60
`demo` runs of 1,500 steps and seats for six (24 s, one run each way), `status` was 69 to 186% too long from a fifth of the batch
on, and `explain` 29 to 81%. With the batch's throughput since its start, and its finished runs standing in for young ones, both
were within 9%. Throughput remembers an outage, so after one it errs on the long side.

**Savings.** The first version tried delays only in the limiting loop. In the tutorial's car, two loops in series are
nearly as slow as each other, and it found nothing worth suggesting. It now also tries every loop at once.
