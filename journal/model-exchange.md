# A solver of our own for model exchange

**Built: a Rosenbrock-W method on a halving grid, with outputs rounded to 8 or 9 decimal digits, in 900 lines of C.** On `exported` it makes 16 to 29 steps
a round trip with every wire exact, where the exports' CVODE makes 1 or 2. The aim is 35, and its pace has not been tuned. [The manual](../docs/solver.md) says what it promises.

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
- **Rounding is decimal, and relative to each value.** A binary grid would move a limit of 0.1 past a check's `max = 0.1`. A grid that follows the largest size so far would erase an output after one spike, and needs state. Neither was measured for pace.
  The price: a temperature near 300 K that moves by 1e-6 K shows as constant.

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

## A first figure of pace

One run each, with `solver = "convoy"` and nothing else changed. They are short, so they say little about a whole night.

| | Steps | Steps a round trip | Passes |
| --- | --- | --- | --- |
| City, on the example's fleet, at up to 82 ms | 1,500 | 28.6 | 16.9 |
| City, in `loop_world.py` | 3,000 | 20.5 | 22 |
| Nordic, likewise | 3,000 | 15.7 | 26 |
| City with its own solvers, likewise | 1,500 | 1.1 | 223 |

The fleet's result had the reference's digest. To try next: fewer digits, a rounded Jacobian where that is safe, and telling the master of the rounding, which halved the prototype's passes.
