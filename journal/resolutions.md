# Declared resolutions

## The problem

The proof has no tolerance, so a loop goes as fast as its last bits can be guessed. [Newton's method](whole-loop-newton.md) gains about two digits a round, and then
rows wait for ten rounds or more while flips of the last bit cross the suppliers. Guesses that were right to 1e-12 from the start gained only 30%. An adaptive solver
[amplifies a last bit](last-bit.md) up to 1e-5, and no guess gets below that noise.

## Options

Steps a round in a simulator with real FMUs and no network:

| | Newton | With echoes | Rounded to 32 bits | To 16 |
| --- | --- | --- | --- | --- |
| Six hard vehicles | 42 | 49 | 87 | |
| An OpenModelica car, Euler | 73 | 134 | 142 | |
| With CVODE | 4.6 | 4.4 | 13 | 32 |
| With CVODE and a drive shaft | 2.8 | 3.4 | 24 | 90 |

- **A tolerance in the proof** was never built. A result would depend on the guesses, and so on timing.
- **Rounding by default** moved results by up to 3e-8 of their size on our vehicles, but by 2e-3 with CVODE, and by 4e-2 at 16 bits.
- **A declared resolution** is part of the scenario, as a delay is. The reference rounds alike, so results stay exact. We chose that, and `explain` [suggests values](why-it-is-slow.md#what-a-resolution-saves).

The master rounds, and not the consumer's host. So the proof compares what a model really gets, and the master keeps the value before rounding, from which its models foretell each flip.

## Why a resolution slowed a fast loop

The Euler car went from 7 s to 14. **We blamed the echoes,** which a rounded input does not get, and planned to send scouts the unrounded values. A picture of the guesses' errors showed another cause.
The loop went so fast that its window grew by hundreds of rows at once. Those were extrapolated so far off that the pedal and the motor saturated. At a limit a model has no terms,
so the whole tail relaxed plainly, at 30 steps a round for 35 rounds. Without resolutions, a window is extended by less, and echoes probably help to hold it.

On the fake clock, from one run each. The car is the mean of 16, 24 and 32 bits, and `hard` that of ten vehicles at 32:

| | The Euler car | `hard` |
| --- | --- | --- |
| Before | 84 to 99 | 65.8 |
| Extrapolating by a line; by a constant | 78; 78 | |
| Cutting the tail off once it has been stuck for four rounds | 109 | 63.8 |
| Not believing emptier models beyond the calm rows | 117 to 134 | 67.4 to 68.4 |
| At a limit, following half of the last model with terms, once a pin moves by 5% of its range | 159 to 165 | 69.4 |
| That with a quarter; from 1% of the range | 134; 178 | 71.6; 58.1 |
| **That with half from 5%, and only with a model that fitted cleanly** | not run at this length | **73.5** |

The losses in `hard` were chance fits that were then followed for a whole run. Without resolutions the rule changes nothing (47.6 against 47.1). Rounded inputs still get
no echoes, and suppliers no unrounded values.

Nothing came of a reach twice as long (67 for 70, with half as much work again), of tighter bounds on a correction, or of nudges of 1e-3 or 1e-4. Probing a block on its first pass lost a quarter.

## On a fleet

30,000 steps at 60 ms, start-up included, with scout steps a step in brackets. Other parts of the scouts changed between the two columns too.

| | `e3516c4` | After | Target |
| --- | --- | --- | --- |
| `hard` at 32 bits, seed 9205 | 66 (10.3) | 82.5 (9.7) | 80 (10) |
| Its slowest, a `counts` and then a `gears` vehicle | 31 | 61 | |
| The Euler car without; at 16 bits | 124; not run | 128; 155 | |
| CVODE and a shaft, 16 bits | 59 (16) | **54 (21)** | 70 |

The shaft's rows converge in three rounds, to the solver's noise of 1e-8. That mispredicts a flip about every 100 steps, whatever the models. The rest of its window only costs CPU,
which lengthens its rounds: on the fake clock, a window of 10 rounds' worth made 73 (9) for 61 (21). One of 12 cost the ECU car a third, so it cannot be the default.
But that car had no resolutions. With them, 15 rounds' worth against 30 gave the shaft 71 (14) for 57 (27), CVODE 33 (15) for 34 (27), and eight `hard` vehicles 82 (10.0) for 87 (10.5).
So a loop starts from 16 if most of its pins have a resolution.
