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

**Savings.** The first version tried delays only in the limiting loop. In the tutorial's car, two loops in series are
nearly as slow as each other, and it found nothing worth suggesting. It now also tries every loop at once.
