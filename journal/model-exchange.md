# A solver of our own for model exchange

**Built: a Rosenbrock-W method on a halving grid, with outputs rounded to 8 or 9 decimal digits, in 900 lines of C.** On `exported` it makes a median of 42 steps
a round trip, and 18 on ice, with every wire exact. The exports' CVODE makes 1 or 2. [The manual](../docs/solver.md) says what it promises. [A quicker method](solver-course.md) has since been tried, and lost.

## The problem

FMUs with only model exchange were refused, and an SSP component that asked for it ran as a co-simulation with no note. And real exports crawl: an adaptive
solver turns a last bit of an input into a change of the size of its tolerance, so [scouts](whole-loop-newton.md) cannot foretell it.

## SUNDIALS, or our own stepping

These are a prototype's figures, at 43f5ffa3, in `loop_world.py`, over 6 to 16 vehicles:

| Method | Steps a round | Passes |
| --- | --- | --- |
| The exports' CVODE | 1–2 | 67–151 |
| The same, with wires rounded to 32 bits | 3–4 | 42–54 |
| Rosenbrock, with substeps of any length | 3 | |
| Rosenbrock-W on a halving grid | 3–10 | 28–42 |
| ...rounding its own outputs to 24 bits | 18–44 | 16–20 |
| ...with wires rounded to 32 bits | 18–72 | 9–13 |

What scouts need is that the error test only chooses between fixed grids, and that no iteration stops at a tolerance. CVODE does both the other way, and each new input restarts it at order 1.
ARKODE can take fixed steps, but we would still write the control, the events and the Jacobian's upkeep, which are most of the code, and its implicit methods iterate. SUNDIALS also calls `pow`,
whose bits depend on the CPU, and has no form in which to save its state. So our own won. SUNDIALS was measured only as the exports link it; ARKODE was not tried.

Euler or RK4 in substeps made 12 to 18, but cannot take stiff models.

## Where the prototype would have been silently wrong

A W-method's error test sees a Jacobian that is too weak. One that is **too stiff** shrinks both results alike, so a state stands still and the test passes. Each rule below but the last two has a test that fails without it.

| Danger | Rule |
| --- | --- |
| An input ends a stiffness, and the Jacobian is old. The prototype refreshed it by age. | Before each stiff substep, one evaluation with all states nudged is compared with the same at the last refresh. Linear models never refresh. |
| Friction lets go within a substep. | If the slope at the end is not what the last stage foretold, and that probe has changed by half, the whole defect counts as error. |
| A bounce is shorter than a substep. | After a state event, substeps restart 1,024 times shorter. |
| Rounding the Jacobian to 8 bits gives two states that are coupled at 1e8 a false common rate of 2e5. | It is not rounded. This was reasoned, and the pace that it costs was not measured. |
| OpenModelica gives 1 as every nominal, so a state of 1e-4 has hardly any error test. | A state counts at its largest size so far, between a thousandth of its nominal and all of it. |

Other choices:

- **Very stiff states.** The second result keeps half of any transient, so each new input made the solver resolve it. For states that damp themselves within a substep, the estimate is now damped too.
  A lag with a rate of 1e9 then takes under 40 evaluations a step. Damping it for all states fails no test but that of the bits; we kept the careful rule.
- **The Jacobian's pattern is measured,** with one evaluation for each state, and measured again if the probe disagrees. Declared dependencies are optional, and in FMI 3.0 are for whole arrays. The same check drops wrong directional derivatives.
  Columns are coloured, and the LU has a minimum-degree order and no pivoting. A plate of 4,900 states takes 21 to 41 evaluations a step after the first. A state that depends strongly on all others costs a colour for each: a sum that began at 0 made one refresh take 4,000 evaluations.
- **Events are located by bisection with whole substeps,** to a 64th of the tolerance. An interpolation of a stiff state would be wrong after a jump.
- **Rounding is decimal, and relative to each value.** A binary grid would move a limit of 0.1 past a check's `max = 0.1`. A grid that follows the largest size so far would erase an output after one spike, and needs state. The latter [gains no pace](#pace).
  The price: a temperature near 300 K that moves by 1e-6 K shows as constant.

## What a second look found

Some forty hard problems were run against Radau, LSODA or closed forms. Three kinds gave wrong rows with no error:

| Problem | Was | Rule | Now |
| --- | --- | --- | --- |
| A latch, a buckling spring or a squeal starts from far below the tolerance. An L-stable method damps what it does not resolve, growth included. | It stayed at its unstable rest. | A state with a positive diagonal or a pivot below 1 must also be right to a 1,024th of its own motion. | It grows. |
| A lag of 1e-9, with a nominal of 1 | 24% off | The least size is 2⁻³⁰ of the nominal, and doubles with each level, up to 2⁻¹⁰. A fixed 2⁻³⁰ would let rounding noise or an unannounced jump set the substep. | 7e-6 |
| Pulses of 10% from `sin(wt) > c`; a ball that grazes a ceiling | 93% of them were missed. | The indicators are also read at the second stage, and their bend counts as an error against their distance from zero. As a plain pass or fail, it still missed 4%. | None is missed. |

Forbidding every substep that a positive diagonal calls too long would be simpler, but stable stiff systems have such diagonals too.
Still unseen: a pulse that only a ±1 indicator, or none, announces; and, while it is below the tolerance, a fast growing swing that no diagonal or pivot shows.
An OpenModelica export with hysteresis, `reinit`, `sample`, `floor` and a nonlinear equation agreed with FMPy's CVode to 7e-6, except in the equation's part. There a fine plain integration sided with Convoy, to 1e-5.

## Wrong guesses

- That an old Jacobian is harmless while its rate times the substep is below 2. `x' = -100 x³` was then 2e-4 off at a tolerance of 1e-5. The bound is now 0.5.
- That a model should be told the tolerance. All 13 Reference FMUs answer Discard.

## Against outside answers

Each FMU ran for 194 steps with constant inputs, against FMPy's CVode at 1e-10. The figure is the largest difference in any row, over that output's largest size.

| FMUs | At the default, 1e-5 | At 1e-8 |
| --- | --- | --- |
| Reference FMUs, FMI 2.0 and 3.0: BouncingBall | 1.5e-7 | 1.2e-8 |
| Dahlquist | 1.2e-6 | 2.6e-9 |
| VanDerPol, with directional derivatives | 1.4e-5 | 9.5e-8 |
| StateSpace (3.0), likewise | 3.1e-5 | 2.6e-8 |
| Stair, until it asks to end; Resource; Feedthrough (3.0) | 1e-16 or 0 | the same |
| Dymola, 3: two have states and directional derivatives | 1.2e-6 | 2.5e-9 |
| OpenModelica, 26: 13 have states, and 5 have event indicators | 8.3e-6 | 9.3e-8 |
| Parker Hannifin, 1, with no states | 1e-16 | the same |

The last three rows are OMSimulator's test data. Three more of those need a newer glibc, and two have no numeric output. None has over 3 states, so large models were checked only against closed forms.
The FMI Cross-Check's FMUs were too large to fetch. Feedthrough for FMI 2.0 differs in one integer: that version's `fmi2GetInteger` writes every value to the first place, and FMPy asks for one at a time.

On `exported` (seed 1, 60 s, four families), each output's RMS error over its range, against this solver at 1e-8:

| | Median output | Worst output |
| --- | --- | --- |
| The exports' CVODE | 4.0e-5 to 7.7e-5 | 0.5% to 2% |
| Convoy's | 5.7e-7 to 1.3e-6 | 0.009% to 0.07% |

That leaves out a brake disc's temperature, which moves by under 1e-6 K in three of them.

## Pace, before tuning

One run each, with `solver = "convoy"` and nothing else changed. They are short, so they say little about a whole night.

| | Steps | Steps a round trip | Passes |
| --- | --- | --- | --- |
| City, on the example's fleet, at up to 82 ms | 1,500 | 28.6 | 16.9 |
| City, in `loop_world.py` | 3,000 | 20.5 | 22 |
| Nordic, likewise | 3,000 | 15.7 | 26 |
| City with its own solvers, likewise | 1,500 | 1.1 | 223 |

The fleet's result had the reference's digest.

## Pace

Figures are from `experiments/loop_world.py` at 60 ms: geometric means of four vehicles, one of them on ice, over 8,000 or 10,000 steps. Each ran once on a very busy machine, and a mean moves by about 8% for no reason.
Each row has the changes above it.

| | Steps a round trip | Passes | Scouts' and units' µs a step |
| --- | --- | --- | --- |
| Before | 17.4 | 20.1 | 2,590 |
| Scouts send outputs unrounded, and the loop counts as a [rounded one](rounded-loops.md) | 23.3 | 11.7 | 2,000 |
| Fewer Jacobians | 28 to 29 | 10 to 11 | 1,440 |
| Rounds wait for any near group whose answer takes up to 1.6 times the usual | 35 | 9.3 | 1,170 to 1,390 |

**What ended the proof** was a flip of an output's last digit. The master had only the rounded answer, so it could not tell which way a changed one would go. Its guesses were not even on the grid, nor were echoes.
It took the flips for noise, and turned to plain relaxation. Now a scout sends the unrounded value, with the number of decimals in its last five bits (`wire/native/decimals.h`). The master adds the model's change and rounds that.
The proof sees only rounded rows, and no message changed. Such signals get no echoes, as with resolutions. What ends the proof now is `chassis.acceleration` in most rounds, behind the flips of bus signals.

**The suspension worked out a Jacobian in every substep,** 82 evaluations a step. Its stiffness was judged with each state scaled by its size, and a position of kilometres drives a hop of millimetres.
The scales are now balanced, which bounds the eigenvalues closely, and it takes about 22. Where that bound times the substep is under a sixteenth, no system is solved at all.
That uncovered an old fault of speed: a Jacobian that is too weak can hold the substeps at the edge of stability, where none fails, so that it is never renewed. A bouncing mass took 13,000 evaluations a step.
It is now probed every 32 evaluations, and takes 215. A friction model went from 880 to 170, and from an error of 1e-3 to 1e-5.

**Half of all rounds proved nothing,** as a group whose scout took 10 ms longer joined only every other one. Waiting for those leaves `hard` as it was (64.0 for 64.6), and takes `night` from 108 to 117, on 10.4 passes for 12.

| Not kept | Result |
| --- | --- |
| A grid that follows each output's largest size (`experiments/largest_size_grid.patch`) | 25.2 for 23.3 at first, and later 31.8 for 30.9. We had expected much of it, but with unrounded answers a fine grid near 0 costs little. It would round a typed 1e-9 to 0. |
| One digit more; one fewer | 24.0 for 25.2; 33.7 for 31.8 |
| A step starts at the level of the last one's start | The inverter took 11 substeps for 6, and a very stiff lag 13 times the evaluations. |
| No new Jacobian after one failed substep | A quarter fewer evaluations in the chassis, but `x' = -100 x³` was 1.3e-4 off. |
| A default tolerance of 1e-4 | Not tried. The aims are met without giving up accuracy. |
| On four icy vehicles, against 27.3: probing every block; nudges of 3%; a shorter reach | 25.8; 25.6; 25.9. With nudges of 0.01%, one of them made 11 for 18. |

On ice, traction control chatters between two suppliers, and the proof makes 1 to 3 steps a round for up to 100 rounds. Nothing that we tried moved that.

### At full length

One vehicle of each family, of a new seed, for 180,000 steps, once, at `7e1e5652`:

| | City | Touring | Desert | Alpine, costly pack | Nordic, ice | Held out: van | Coupe | Taxi, ice |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steps a round trip | 52 | 39 | 42 | 46 | 20 | 47 | 42 | 18 |
| Passes | 10 | 11 | 10 | 10 | 12 | 10 | 11 | 12 |

The aims were a median of 35, a slowest of 15, and 13 passes. The touring car made only 25 steps a round for a fifth of its way, and we did not find out why.
Over 120 s of five vehicles, the median output's RMS error was 1e-6 to 3e-6 of its range, and the worst 2e-4. The exports' CVODE had 7e-5 to 1.3e-4, and 8e-3.

On a fleet of four cores (`bench night --example exported --solver convoy`), two runs of 24,000 steps made 50 and 54 steps a round trip of 84 ms. Eight of 8,000 steps, one with a costly pack, kept their scouts though CPU was short.
Both batches took 2.0 ms of CPU a step in all, computed twice, and equalled the reference.
**The night was not run.** At that cost it fills 256 cores for 9.4 minutes, and its icy runs need about 8,000 rounds, or 13 minutes on idle machines. So 15 minutes is near the floor.
