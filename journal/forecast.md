# Forecasting a run's finish

**The aim** was an error of at most 25% once a tenth of a run is done, and some answer before it starts.

## Up to 0.2.0

**Before a run, without scouts,** a loop steps at its maximum cycle ratio: the cycle with the most seconds of round trip
for each step of declared delay. Listing cycles is exponential, so `client/progress/cycles.py` looks for a slower cycle with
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
for three with a driver; the mean alone gave 76% and 22%. So one run of those six missed the aim. `experiments/forecast_score.py`
still scores both plainer ways.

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
were within 9%. Throughput remembers an outage, so after one it errs on the long side. That was 0.2.0's way; the next is
[below](#queues-place-by-place).

**Savings.** The first version tried delays only in the limiting loop. In the tutorial's car, two loops in series are
nearly as slow as each other, and it found nothing worth suggesting. It now also tries every loop at once.

## The master forecasts, and a crowd is forecast together

**The problem.** 0.2.0's worst runs were +52% and -35% off at a tenth, and no batch that was short of CPU had been measured. On
such batches it turned out far worse: the finish of a quarter night on 58 machines was forecast 290% too late. One run that is starved
now will have the hosts to itself later, and a forecast of each run alone cannot know that. And the client saw one instant of a run,
so it had to infer the window's history from one mean, and knew nothing of the window's limits.

**The design** has two halves. The master (today `master/forecast.py`) has the run's history, and reports two paces. It then also knew the window's headroom.
`client/progress/crowd.py` plays a batch's crowded runs forward together. [The manual](../docs/speed.md#how-it-forecasts) has the rules.

**The method.** A forecast changes nothing in a run, so one recording serves every design: `experiments/forecast_trace.py` records
statuses, and `experiments/forecast_score.py` scores them. For tuning, the master also wrote its headroom and lag into the status, and a
throwaway copy of its rule, with every constant free, was replayed on that. The traces were of seeds 101 to 115 (fleets on 4 cores of a
busy machine, whose stalls are in some of them) and 201 to 204 (fake clock), and one quarter night. That one had no such extras, so its headroom and lag were rebuilt from
the statuses, and its column is approximate. Two traces were left out: one from a quarter of an hour in which the machine hung, and one
fake-clock run from that time whose scouts did not start for 15,000 steps, probably as a model's cost was probed as zero.

Each cell has the worst error at a tenth, and in brackets how many were within 25%. Rows below the chosen one change one thing in it.

| Way | 8 runs alone | 17 in batches of 3 or 4 | 60 in batches of 8 to 16 | 100 of 23 to 55 s, on 58 machines | 16 of 10 to 26 s | 12 batches |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | -41% (4) | -47% (9) | -57% (35) | -58% (78) | +26% (15) | +290% (5) |
| The first version, `766afc4` | -17% (8) | -23% (17) | -43% (51) | -66% (54) | +75% (10) | +29% (11) |
| **Chosen** | -16% (8) | -21% (17) | +61% (52) | +54% (71) | +32% (14) | -19% (12) |
| The pace of saved steps, not released ones | -17% (8) | -21% (17) | +59% (54) | the same | +75% (11) | -19% (12) |
| The pace of proven steps | -16% (8) | -21% (17) | +56% (53) | the same | +32% (14) | -19% (12) |
| A least-squares slope, not two points | -17% (8) | -21% (17) | +60% (51) | -56% (73) | +38% (13) | -23% (12) |
| Over the last 40% of its age, not 65% | -36% (6) | -21% (17) | +73% (52) | -58% (76) | +27% (15) | -20% (12) |
| Over the last 90% | +26% (7) | +27% (16) | +68% (50) | +82% (38) | +55% (8) | +31% (11) |
| Blended with the loop's own latest pace | -23% (8) | -21% (17) | +61% (53) | -54% (69) | +46% (11) | +18% (12) |
| No rise for a young window | +46% (5) | -21% (17) | +63% (53) | +67% (63) | +57% (14) | +35% (11) |
| The rise not limited to twofold | -16% (8) | -21% (17) | +61% (53) | -54% (71) | +32% (14) | -19% (12) |
| The rise limited by the window's growth so far | -16% (8) | -21% (17) | +61% (52) | +58% (70) | +32% (14) | +20% (12) |
| The rise all or nothing, at the crowd's threshold | -16% (8) | -21% (17) | +63% (53) | +67% (60) | +32% (14) | +25% (12) |
| Lag on a run's own hosts counts as a crowd | +30% (7) | -21% (17) | +61% (52) | +54% (71) | +32% (14) | -19% (12) |
| Each run forecast alone | -16% (8) | -21% (17) | +76% (41) | +124% (51) | +52% (13) | +321% (7) |
| Paces in a crowd do not draw together | -16% (8) | -21% (17) | -52% (53) | +62% (66) | +32% (14) | +39% (11) |
| They do so only in a run's first 10 s | -16% (8) | -19% (17) | +57% (53) | +54% (71) | +32% (14) | -17% (12) |
| A pace without the crowd that is 30% higher | -16% (8) | -32% (15) | +61% (52) | -54% (78) | +32% (14) | -20% (12) |

The batch's finish decided between them, as it is the number that people wait for. Drawing paces together only at first looks as good
here, but from a quarter on it put all five crowded batches' finishes later, and four of them further from the truth. A search over nine
constants at once gained little on the round values. 0.2.0 remains a little better for single runs of under a minute.

**What the traces showed in the first version.**

- **A cliff.** It expected a young run to speed up fully below 8 ms of lag, and hardly at all above. As a batch starts, runs cross that
  line one by one. Those just below were forecast up to 66% too short, and those just above over 50% too long. The rise now fades with the
  lag, and the latest lag counts as well as its mean.
- **Saves come twice a second.** Over a span of two seconds, that alone moved a steady lockstep run's forecast from -16 to +28%. With
  released steps the four runs were within 1%.
- **A run waits for its own scouts.** One thermal run, alone on 4 cores, had 7 ms of lag, was denied its rise and was 31% off. Only hosts that
  hold another run count now.

**What is left.** In a crowd the worst errors are the quickest runs, forecast too long. They are assumed to give way, and some never do: their
windows go on growing while the others' are held down. Whether a run gives way depends on which runs share its broker and hosts. Pulling only the
slow runs towards the mean moved the worst error of one batch from +61 to +49%, and that of another from +33 to -43%. With a driver, the pace
swings threefold along the route, so the first tenth may simply be unlike the rest. A chain advances in lumps of 65,536 steps, and its first
tenth may hold only three of them.

**Cost.** A master looks at a run four times a second at first, and every 2.4 s from the age of three minutes. A look at a ring of 14 groups takes
3.5 µs. The client needs 1.7 ms for 400 crowded runs and 24 ms for 4,000, against 1.3 and 13 ms for 0.2.0's rule.

## Queues, place by place

Throughput says nothing until a run has finished, and takes the last wave for a full one. So the queue is played through: each queued run takes
the place that is free first. With 12 `demo` runs of 30,000 steps and two seats, the error at a tenth was +1%, against -13%; with 60 runs of 1,500
steps and six seats it was -6%, against +4%. From a fifth of the batch on, plain throughput is the steadier in both. Looking at every
sample, and not just at a few shares, found two faults:

| Fault | Error | Now | After |
| --- | --- | --- | --- |
| Between one run's end and the next one's start, their place counted as lost. | +31% | It counts until it has been empty for 2 s. | -2% |
| A run that was a fraction of a second old set the finish: in `explain`, and in `status` once the queue was empty. | +155% | The batch's finished runs stand in for one that started after them, until its tenth. | +2% |

## On seeds that were never used

[The figures](figures/forecasts.md) were taken after the last change. The whole night had never been recorded, so it was
the real test: its finish was 8 to 12% off at a tenth, and 97% of its runs met the aim, against 77% by 0.2.0's rule. Not every run
meets it. These misses were traced, and none is mended:

| Miss | Cause | A lead |
| --- | --- | --- |
| A batch short of CPU, +97% | For its first minute one run's window stood at about 30 steps, and it made 9 steps a second. Then it made 280. Its pace may be drawn up twofold at most, so it set the finish. Plain throughput was +3% there, but -25 to -29% on the nights. | Draw a young run's pace further towards the crowd's. |
| The night's worst runs, about -50% | They made 1,100 to 1,600 steps a second until their tenth, at 15 to 25 s, and then gave way, to about 425. The rule draws them only part of the way to the crowd's pace. | Model the giving way itself: a run slows until it needs 70% of the last one's time. |
| The night's finish, -13% halfway | Its slowest runs kept about 300 steps a second, and were expected to reach 400 to 550 as the crowd thinned. That estimate is one formula for all loops. | Take it from the loop's own steps a round. |
| `thermal`, -29% | Its pace swung between 900 and 2,000 steps a second from its twentieth second on, and never made the rise that was expected. | None. |
| `chain`, +28%, worse than 0.2.0 | Its steps come in lumps of 65,536, and the span at a tenth holds two or three. The tuning trace showed +29%. Sampled twice a second, the replay of the chosen rule gave -10%, which was luck. | A least-squares slope over 75% of the age gave -4% in that replay. |
| Runs of 6 to 22 s, up to +67%, worse than 0.2.0 | In the tuning trace their windows were at the limit by the tenth, so no rise was expected, but the span still held the climb. | Scaling by the window over its mean in the span cut the median from 11 to 5% there, but raised the quarter night's from 13 to 17%. |
| `chain` before submission, -92% | The model knows round trips in loops and step costs, but not the limit on steps in flight. A chain had never been measured. | Add a path's latency over that limit. |

## After Newton's method

The old scouts' window grew for minutes. The new ones prove almost nothing for 2 to 4 s, while the first window converges, and
are then level. So the rise that was expected of a young run was tried again, on 20 fake-clock runs of `night`, `hard` and
`costly` (seed 21). Each cell has the median error at a tenth, and how many were within 25%.

| The pace is taken over | Whole runs | Their first third |
| --- | --- | --- |
| the last 65% of its age, with the rise, as before | 13% (16) | 13% (14) |
| the last 65%, with no rise | 25% (11) | 37% (5) |
| **the last 40%, with no rise** | 15% (15) | 19% (13) |
| the last 30% | 14% (15) | 23% (10) |
| all but its first 6 s | 20% (14) | 25% (10) |
| the last 50%, with a rise of at most half | 14% (14) | 10% (16) |

The rise had only been making up for a span that still held the start. A shorter span does nearly as well without it, so it went,
with its two constants and its fading in a crowd. Leaving out a fixed start-up was expected to win, and did not.

A crowded loop's pace without the crowd was 50 steps a round trip for every loop. Loops now range from 3 to 340, so it is the
loop's own steps a round. That change was reasoned, and not compared: one crowded batch was measured afterwards (seed 8842, 24 runs on 8 shared cores).
Its finish was off by +44%, +15% and -7% at a tenth, a quarter and a half. Plain throughput gave +15%, -1% and -17%. The rule
of `client/progress/crowd.py` was not refitted.

The guess before a run is now 300 steps a round trip for thermal loops and 70 for others, with 50 round trips to start. Nothing
that is published tells a kind control loop (165) from a hard one (14 to 63) or a noisy one (3). On seed 8841 it was 2.5 times too long
for drivers, and -72% to +14% off for `hard`. For CVODE vehicles it is over ten times too short, but inside its range.

Short runs remain poor: at 20,000 steps the median at a tenth was 31% before the change, and the OpenModelica vehicles, which
stand still at first, were off by -45% to +114% at 12,000 steps after it.

## The first seconds, and starved runs

Six batches were recorded on five cores (`night` and `hard`, 2 to 40 runs, seeds 9101 to 9105, and twelve quick OpenModelica vehicles beside a
slow one), and every sample was scored, not only those at a tenth. In the first seconds the finish was 15 to 2,000 times too late. In a crowd it
stayed up to eight times too late for longer, always through one starved run: it made 3 steps a second among runs that made 100, and its pace
without the crowd, taken from its own steps a round, was as starved.

| Way | Worst error after 10 s, in the two largest batches | The slow vehicle's batch, halfway |
| --- | --- | --- |
| Paces draw together by the power 0.4, at most twofold, as before | +722%, +405% | -2% |
| Fully at first and less as a run goes on; the pace without the crowd stays | +700%, +340% | |
| That pace is drawn too | +17%, +32% | -71% |
| **The same, in proportion to the share of its time that a run waits for CPU** | +65%, +49% | -12% |
| In proportion to the square of that share | +167%, +75% | -3% |

The third row looked finished until the mixed batch was added: a vehicle that is slow by nature was expected to catch up. It has no
headroom, and a starved one has threefold or more, which is what tells them apart.

No rule made anything of the first seconds. Waiting until the latest pace is within 1.5 or 1.7 times the mean was expected to beat a fixed
time, but a batch whose scouts have not yet started is steady too, and came out 36 to 41 times too late. So a run has no pace of its own for
10 s, or until its tenth. `explain` gives its guess meanwhile, and `status` nothing.

On three unused seeds the batch's finish at a tenth was +9%, +53% and not yet given (+3% a second later); the old rule gave +10%, +94% and +9%.
So a crowded batch can still miss. In `production` one vehicle fell from 400 to 10 steps a second for 1,100 steps, halfway: its batch was forecast
54% too early before, and 200% too late during.

Over all nine recordings the crowded batches were still late in the median, by up to 27%: their last runs, with costly packs, sped up more than their masters
expected. Counting that headroom 1.5 times brought the worst median to 17%; twice or three times cost the mixed batch -12 and -18%. On three more unused seeds
the finish was within 20% from a quarter on. One sample at a tenth, 13 s into its batch, was still +102%.

## What a forecast counts, and where it errs

A supplier's CPU is reckoned for [both computations](../docs/architecture.md#computing-twice), and 50 ms for each group's starts. Once a run has started, its forecast includes
the time that the second will take after the last row (`repeating_s`).

Runs that share a busy broker or host are forecast together, as each that ends leaves its share to the rest. A queued run
takes the place that is free first. A stalled run has no forecast.

[Performance](figures/before-0.7.0.md#forecasts) has the measured errors. A forecast extrapolates a pace. So it foresees no faults or other batches, and:

- is rough for a run that reaches its tenth within about ten seconds, or whose pace changes along its route;
- can be far too late while one run crosses a stretch in which its scouts gain little;
- is early halfway through a whole night, whose last runs slow down;
- before submission, is too short for a batch that lacks CPU, for a long chain of cheap models, and by any replay after the last row.
