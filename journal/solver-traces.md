# The solver leaves no trace of its trials, and misses no event in silence

Testers turned public reports about other tools' solvers into models, and Convoy's finished with wrong values on many (bugs 5150 to 5170).
The models that it had been judged on had constant inputs, and no delays, limits or ranges. The fixes change bits, so this is version 2.
Version 1 is not kept: that would keep its wrong values, and two solvers to test.

## When to make OpenModelica catch up

Its indicators see old algebraic variables until one is asked for. Asking also checks assertions, and makes `delay` drop old history.

| Option | Result |
| --- | --- |
| Ask before each reading, as version 1 did | Rejected tries spoil `delay`, and trip assertions. |
| Never ask, as FMPy does | Events on such variables come up to a substep late. |
| Ask at the end of each substep that passes its test | The tank's assertion still trips, beyond an event that shows without asking. Reasoned, not built. |
| **Locate what shows without asking, and then ask** | Chosen. Only the events of lagging indicators leave a trace (bug 5167). |

An indicator can lag in part, as `x > y` does if only `y` is algebraic. It then crosses at the wrong time without asking. So the point just before each event is asked for too,
and any indicator that differs counts as lagging from then on. [Bug 5171](bugs/5171-delays-of-a-changing-input-blow-up.md) has what that did to `delay`.

**A wrong guess:** that the check at the start of each step could simply go. That call had also made `delay` record an input's jump. Without it each jump became a ramp,
and `x' = -x + delay(u, 0.3)` was 6e-3 off for 3e-5. No script or test showed that; a comparison with changing inputs did. The model now catches up after each event.

## How closely to locate

The standard suggests a few machine epsilons, and an ideal diode wants that. Ideal friction does not: the export's own iterations are then noisier than the overshoot.
`Rotational.HeatLosses`, at steps from 2 ms to 0.8 s:

| Share of the substep | Runs | Right | The export's Error, or no end in 8 s | A gear stays stuck |
| --- | --- | --- | --- | --- |
| 2⁻⁴⁰ | 5 | 1 | 4 | 0 |
| 2⁻³⁶ | 6 | 1 | 1 | 4 |
| 2⁻³⁴ | 6 | 4 | 0 | 2 |
| **2⁻³²** | 21 | 21 | 0 | 0 |
| 2⁻²⁹ | 14 | 14 | 0 | 0 |
| A 64th of the tolerance, as version 1 | 18 | 18 | 0 | 0 |

Where the gear stuck, the model had its event, and chose to stay stuck. FMPy's CVode is right there at a tolerance of 1e-8, and wrong at 1e-10. So the margin rests on one model, and another may want more.
The diode of bug 5159 needs about 2⁻²⁸ or closer.

## Short substeps after events

Every changed input is now an event. Starting 1,024 times shorter after each would take eleven substeps in nearly every step. So only an event that moves a state or turns an indicator does that.
After any other, one reading of the indicators, a 1,024th of a substep along the slopes, decides.

## Which way to nudge

A state that rests on a stiff limit lies within a nudge of the kink. A nudge into the limit would hold it there, and one away from it makes the Jacobian too weak, which only costs substeps.
Following the slope's sign would turn with rounding noise. So the nudge of a state that damps itself turns only on evidence: a defect above the tolerance, or a slope that stays and moves nothing.
Smaller nudges were not tried: their noise would give tightly coupled states a false common rate.

## What it costs

Evaluations of the derivatives in a step, over 200 steps. Unless it says otherwise, the input jumps in each. "Before" is the solver just before these fixes.

| Model | Before | After |
| --- | --- | --- |
| A lag; one with a rate of 1e9 | 34; 6.3 | 34; 6.3 |
| The latter, with a declared range that its input spans | 6.3 | 432 |
| A stiff oscillator with state events | 48 | 48 |
| A bouncing ball, with no input | 19.7 | 20.7 |
| Friction by `tanh` | 211 | 211 |
| A limited integrator with a declared `max` | 5.9 | 11.8 |
| A level on a stiff upper limit; with a power law | 8; 13 | 75; 135 |
| A level on a stiff lower limit at 1; at 0 | 15,000; 630,000 | 14; 117 |
| A mass pressed 1e-9 into a stop, with two laws of damping | 540; 3,500 | 850; 16,000 |
| 4,000 cells, whose diodes begin to conduct one by one | 3,626 | 123 |

Those counts leave out an event iteration in each step with a changed input, and the readings of indicators, which cost an export an evaluation each.
The small models of `exported` take up to twice the CPU for that, such as 12 µs a step for 5. The costlier ones take about the same.

Steps a round trip on `exported`, with `solver = "convoy"`, in `experiments/loop_world.py`. Each ran once, for 3,000 or 4,000 steps, on a busy machine:

| | Seed 1: two vehicles | Seed 2: four |
| --- | --- | --- |
| Before | 38, 36 | 40, 37, 9.2, 24 |
| After, with the old rounding | 40, 36 | 41, 35, 11, 16 |
| ...and at least 5 decimals, **as chosen** | | 41, 39, 11, 16 |
| ...and at least 6 | 34, 27 | |

The one loss is the fourth vehicle's, probably because its costly pack pays for the event in each step.

## Against outside answers

With inputs that jump in most of 128 steps, against FMPy's CVode at 1e-9, as the largest difference over an output's largest size:

| FMUs | Difference |
| --- | --- |
| OpenModelica: 14 models of `exported` | Up to 1.5e-5 |
| Its `Esc`, which is sampled | 4e-8 if no input changes at a sample's time. Where one does, 2e-2, as before the fixes: Convoy takes the sample first, as it belongs to the earlier row. |
| Dymola: two, with states | 2e-7 |
| Parker Hannifin: one, with none | 5e-9 |

Of the Modelica Standard Library's 121 examples in the packages used before, 22 were exported, among them all that had gone wrong. FMPy or OpenModelica could judge 19, and all are right in 500 steps and in 20.
The worst is `ElasticBearing`, 0.5% off. After the last fix, 12 others were drawn, ten from magnetics, machines, converters and state graphs. Ten could be judged, and all are right, the worst 0.7% off. The rest of the library was not run again.

## All examples of the Standard Library, with version 3

Of the 122 examples in six packages of version 4.0.0, 110 have a yardstick: FMPy's CVode, or OpenModelica's own simulation, agreeing with itself at two tight tolerances. In 500 steps, 107 are within 1% of it. The other three are as with version 2:

| Example | What differs | Judgement |
| --- | --- | --- |
| `SinCosEncoder` | An angle is π for -π, in one row. | It is the same angle. |
| `LossyGearDemo2` | Two torques are 7% off for 57 ms, at two of four lengths of step. The motion is right. | The gear and the bearing are both stuck then, so the model leaves open how they share the torque. |
| `ThyristorBehaviourTest` | The export crashes. | [Bug 5950](bugs/5950-an-export-crashes-on-a-trial-point.md). |
