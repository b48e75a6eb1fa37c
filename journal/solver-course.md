# A linear course for the solver, which lost, and what stops the front on ice

**The course is not in the product.** It made the night 27% faster, but a tester found [six kinds of silently wrong rows](bugs/5621-a-quicker-solver-was-silently-wrong.md), so we took it out. [solver_course.patch](experiments/solver_course.patch) has it.
Our wrong guess was that the error test stays the judge: it judges only where the stages look. The rest of this page is as we wrote it before that, and its *after* is the patch.

**The problem.** At 6365e0a0 the `exported` night with Convoy's solver made 39,000 steps a second [on 256 cores](where-the-time-goes.md), which is 31 minutes, and its slowest run's pace gave 60. The aim is 15.
Scouts took 2.1 ms a step, and the suspension's supplier was full. [The fixes of wrong rows](solver-traces.md) had also made small models dearer.

**The result.** A vehicle's step takes about 30% less CPU, and is more accurate. The rounds on ice did not get fewer, though we tried over 20 settings.

## Where a step's CPU went

Each unit ran alone, for 10,000 steps, on the inputs that it had in four vehicles of seed 2. Each cell has before and after. Times are medians of three turns on a shared machine. Errors are RMS, of the worst output over its range, against a tolerance of 1e-9.

| | Evaluations a step | Jacobians | Substeps | µs | Error |
| --- | --- | --- | --- | --- | --- |
| Inverter | 31 → 8.7 | 0.46 → 0.16 | 5.3 → 1.3 | 19 → 7.1 | 5e-7 → 2e-7 |
| Chassis | 19 → 9.4 | 0.28 → 0.10 | 3.0 → 1.5 | 20 → 11 | 6e-6 → 6e-7 |
| Suspension | 33 → 18 | 1.16 → 0.28 | 4.4 → 3.3 | 21 → 13 | 3e-6 → 9e-7 |
| The costly pack, in one vehicle | 5 → 3.3 | 0 | 1 | 188 → 168 | 1e-5, its rounding |
| All 16, without that pack | | | | 90, 111, 114 → 69, 77, 81 | |

Three models took over half. Their time constants are 2 to 12 ms, so each input's jump starts a transient that a method of order 3 follows in 3 to 5 substeps. But those transients are nearly linear.

## What we built

**The course.** The linear model's answer over a substep is a Taylor series in the Jacobian, and needs no evaluation. The method integrates only the rest, which is small. That is right for any series, so the error test stays the judge.
An exponential method with dense matrices would do the same, but by our estimate each new Jacobian would cost it 20 µs, and it could not take large models.

Each row has the changes above it. Figures are evaluations a step.

| | Inverter | Chassis | Suspension | A slow model |
| --- | --- | --- | --- | --- |
| Before | 31 | 19 | 33 | 5 |
| The course | 6.8 | 8.2 | 38 | 5 |
| An explicit method of order 4 up to 2.5 time constants, with no probe or system to solve | 7.1 | 8.2 | 16 | 5 |
| Two stages are spared if the rest is under a thousandth of the tolerance | 7.1 | 8.3 | 16 | 3.0 to 3.4 |
| The guards below | 8.7 | 11.1 | 19 | the same |
| A substep that fails only just waits longer for a new Jacobian | 8.7 | 9.4 | 18 | the same |

The suspension is driven by a road of sines, which no linear course foretells. With no new Jacobian at all it took 14 evaluations for 16, but 3.3 substeps for 2.4, and the chassis took 9.2 for 8.2.

## Where that would have been silently wrong

All the solver's tests passed with the first three rows. So we ran the old and the new solver on [small problems](experiments/solver_zoo.py) at rates around a step's, and on 14 examples of the Modelica Standard Library.
Each guard has a test in `tests/fmi/run/test_solver_course.py` that fails without it.

| Danger | Without the guard | Guard |
| --- | --- | --- |
| Stages at the two golden sections lie symmetrically, so a hum in time with the steps cancels out of the error. | 10 to 80% off | The inner stages lie at 0.26 and 0.62. |
| In a long substep, the better result is hardly better than the rough one. | A loss that transients add up was 5e-4 off, for 8e-8 before. | The error counts 3 (1 + the substep in time constants) times. It is now 2e-5 off. |
| A state grows from far below the tolerance, on the course of a Jacobian that says it decays. | 10 to 30% off, for 7e-4 | A tiny state that grows quickly has the Jacobian probed. |
| A linear swing takes one substep, and its crests pass between the readings of an indicator that only jumps. `delay` too knows only the ends of substeps. | 20 of 48 events | With any indicator, the trapezoidal rule must meet the tolerance too. Such models gain less. |
| A very stiff or a driven state holds the explicit method near its time constant, where the stiff one takes far longer substeps. | `Rectifier` took 5 to 23 times the evaluations, or did not end in 15 s. | The course and the explicit method are only for models that time does not drive, with at most 8 time constants in a step. |

Over the small problems, errors are now 0.36 times what they were, and evaluations 0.57, as geometric means. Some are worse:

- Van der Pol's oscillator is further off at four of ten rates, at worst by 1e-3 for 1e-4, and nearer at five.
- The losses above are up to 2e-5 off, where the other state's short substeps had made them far better than asked.
- A quick state that follows a slow, curved function of another takes up to 50 evaluations a step for 14. Very stiff models take up to half as many again, as their shortest substeps are held to the new margins.

No example of the library is further off than before, beyond 1e-5, and several are 10 to 100 times nearer. `ChuaCircuit` is chaotic, and cannot be judged. They have events, so their evaluations are about as before.
OpenModelica gives each `delay` an indicator. We had no other tool's export with a delay; one without an indicator would interpolate over longer substeps.

## On a fleet

`python -m bench night --example exported --solver convoy --runs 6 --steps 8000 --seed 5511`, on six cores of that machine, in turn. Only the solver differed. Every result equalled the reference.

| | Before | After |
| --- | --- | --- |
| The batch, s | 48.8, 48.1, 40.7 | 36.3, 35.7, 36.6 |
| Workers' CPU, s | 113, 122, 112 | 83, 84, 85 |
| Brokers' and agents' CPU, s | 59, 71, 57 | 49, 53, 53 |

On the fake clock, the four vehicles of `convoy example exported D --runs 4 --steps 4000 --seed 2` made these steps a round trip, in three runs side by side. The last is the one that [the fixes](solver-traces.md) had slowed from 24 to 16.
It has no costly pack, as we had thought. We did not find out why it had been slow.

| | City | Touring | Nordic | Desert |
| --- | --- | --- | --- | --- |
| Before | 43, 41, 37 | 33, 30, 35 | 11, 11, 12 | 28, 16, 16 |
| After | 41, 41, 41 | 46, 46, 44 | 12, 12, 13 | 42, 41, 44 |

## What is left of a step

Of the 16 models' time, 26% is the event that each changed input now gets, and 45% of the costly pack's. We cannot skip it: a model need have no indicator to latch an input. 27% is evaluations, and 7% the course.
The costly pack works out its equations five times a step, and the solver's own share of it is an eighth. So the necessary work is now most of a pass, and **what is left to gain is in the 8 to 12 passes, and the exchanges.**

| Tried, on two dry vehicles and an icy one | Rounds | Passes | Exchanges |
| --- | --- | --- | --- |
| A reach of 16 steps for 64, beyond its share of the pace | +6% | −11% | +6% |
| One of 200 | −3% | +29% | −4% |
| The seven thermal and battery groups go in every other round | +14% | −8% | −15% |
| In every third | +30% | −6% | −13% |

None pays enough. Each is one run of 12,000 steps, and moves by 5 to 10% for no reason.

## What stops the front on ice

We plotted each guess's error against its final value, by step and round. **On ice it is not last bits,** although status names them. Guesses stay wrong by 1 to 100% until 20 or 30 steps before the front, and then come right within a few rounds.

| Stretch | Rounds for 1,000 steps | Why |
| --- | --- | --- |
| Dry | 15 to 20 | A row gains about 1.3 digits a round, and last bits take 3 or 4 more. The reach sets the pace. |
| Traction control | 80 to 110 | It switches twice in 100 steps. Each switch must pass the controller, the drive's controller and the tyres before the next can be placed: about 5 rounds, against 3 hops. |
| Anti-lock valves | 170 to 270 | A valve switches every few steps, and each switch takes a round at the brakes and one at the wheels. |
| Four icy vehicles, over 90,000 steps | 40 to 45 | |

So an icy run needs about 7,600 rounds. **That is 13 to 14 minutes at 0.1 to 0.11 s a round, on idle machines,** and whatever its rounds wait in queues comes on top.

The tyres' gains change within a block by more than they are, so the wheels' linear models are absent or false: one had a rear brake move a front wheel five times as much as its own does.
We expected better models to halve the rounds. They did not. Figures are rounds, once each, and the same setting can differ by a third:

| Option | Traction control and dry, 5,000 steps | Anti-lock, one stop |
| --- | --- | --- |
| As it is | 288 | 66 to 70 |
| [Echoes](experiments/icy_echoes_and_fits.patch) of large surprises to the brakes' scout; to two more | 296 to 314; 401 | 78 to 83; 76 |
| Only pins that a one-step regression finds; that model where the fit is poor | 305 to 321; 280 to 394 | 75 to 77; the same |
| Those and echoes | 262 to 349 | 67 to 78 |
| A hand-made model of each wheel's answer to its brake; always trusted | | 78; 95 to 99 |

An echo that did help would also be the chassis's own response, which no other supplier may be given.

| [On six icy vehicles](experiments/icy_trust.patch), 6,500 steps | Rounds for 1,000 steps |
| --- | --- |
| As it is, twice | 42, 44 |
| Trust falls 64-fold, not 4-fold; a block inherits it; a poor model starts at a tenth | 43; 44; 47 |
| Keep the last model where a fit fails; where it is poor | 46; 46 |
| Trust each new model fully | 52 |
| Probe every block; one in four | 45; 44 |

Nudges of 0.1% and 0.02% were no better than 1% either. About one run in six has a stretch that takes three times its usual rounds. In the one that we plotted, the guesses were so wild that no new model was fitted, and so they stayed wild.
That costs about 6% of all rounds, and none of those rules ended it.
