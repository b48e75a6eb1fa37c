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

The last was released, with W = 1,000 and a = 0.25. It was a fit, not a theory.
On seed 9, all 11 runs with scouts were within 23% at a tenth; for `thermal` the median was 10%, against 45% for the latest pace.
The guess became 12 steps a trip, and the hopeful time 100. The pace of earlier runs was within 5% of those same runs, which
shows only that the loops are matched up; it has not been tried on new ones.

**The fit did not outlast the scouts that it was fitted to.** After Newton's correction and other changes to them, it was -32 to
+20% off at a tenth of full runs, and up to +78% on shorter ones. The replacement asks the run itself. A loop's pace is about a fixed
share of its window (0.35 to 0.37 through one thermal run), and a window that is p times its mean has grown like time to the power
p - 1. The master reports that mean. Unlike the mean pace, it does not remember an outage. What is left to choose is how long the
growth goes on. These are the median and the worst error at a tenth, on nine runs of four examples (seed 31) on a fake clock, where the
first 60,000 and 18,000 steps stand for shorter runs:

| Way | 180,000 steps | 60,000 | 18,000 |
| --- | --- | --- | --- |
| The faster of the latest and the mean pace | 48%, +60% | 101%, +136% | 152%, +179% |
| The fit | 11%, -32% | 42%, +50% | 41%, +78% |
| p from the latest pace over the mean pace, for ever | 7%, -32% | 49%, +79% | 77%, +116% |
| p from the window, for ever | 26%, -34% | 8%, +34% | 20%, +30% |
| p from the window, for twice as long again | 22%, -30% | 12%, +39% | 23%, +38% |
| p from the window, for as long again | 12%, -19% | 20%, +44% | 40%, +59% |
| **The same, but not beyond 600 round trips** | 9%, -19% | 20%, +54% | 40%, +59% |

The hope was to need no time scale at all, and the last row but one was committed on that hope. But these nine held no long run of the
`driver` example, as wild guesses had ended those on the fake clock. On a fleet, two such runs were forecast up to 39% too short: their
windows are still growing fast at a tenth, and settle right then, while a thermal run's goes on. Nothing in a run's past tells the two
apart, but both settle after several hundred round trips. On three recorded driver runs, continued at 500 steps a second to 180,000 steps,
the median was -42% with no limit, -24% with 1,000 trips, and -11% with 800 or 600. So one fitted number remains, as a limit. The size of
the correction is the run's own, and a run whose window is level gets none. Weighting the window's mean towards the present changed little.

**The guess by kind.** One number cannot serve loops whose gains differ tenfold: it was 9 times too long for thermal vehicles. The
dynamics are secret, but units of measure are published. "Every cycle passes through a temperature" fails on the examples, whose thermal
vehicles have a cycle through a battery's derating. "No two units feed each other, both with something other than a temperature" sorts
them all, and has a reason: a pair such as torque and speed is a power bond. The gains were set on the traces above, where the guess is
1.0 to 1.7 times the truth for full runs, so they are a prior from stand-in models and no more.

**Two loops in series** show the same pace, as the second waits for the first, and `explain` named either by turns. Loops now report the
share of their time in which they were held back.

**Queues.** Dividing the steps left by the running runs' paces counts each new run's slow start as if it would last. With 60
`demo` runs of 1,500 steps and seats for six (24 s, one run each way), `status` was 69 to 186% too long from a fifth of the batch
on, and `explain` 29 to 81%. With the batch's throughput since its start, and its finished runs standing in for young ones, both
were within 9%. Throughput remembers an outage, so after one it errs on the long side.

**Savings.** The first version tried delays only in the limiting loop. In the tutorial's car, two loops in series are
nearly as slow as each other, and it found nothing worth suggesting. It now also tries every loop at once.
