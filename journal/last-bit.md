# What a model does with a last bit

Scouts prove a row only when every bit of its inputs was guessed. Loops of CVODE exports proved about 4 steps a round trip where
Euler exports of the same models proved 16, and their owners had no way to see why. `convoy qualify` now runs a model twice, the
second time with the last bit of each Float64 input flipped, and reports the largest change of an output as a share of its size.

OpenModelica exports at a step of 0.01 s, with inputs that move a little about their start values:

| Model | Solver | Within 100 steps | Within 500 |
| --- | --- | --- | --- |
| Motor | Euler | 4e-15 | 4e-15 |
| Motor | CVODE | 1e-5 | 1e-4 |
| Drive shaft | CVODE | 7e-5 | 1e-3 |
| Body | Euler | 6e-16 | 9e-16 |
| Body | CVODE | 1e-11 | 2e-11 |
| Battery | either | 4e-15 | 4e-15 |
| Driver | either | 2e-16 | 3e-16 |
| Coolant | either | 0 | 0 |

The line is drawn at 1e-12: 500 flips that all add up in an integrator stay below it, and no Euler export came near it.

We had expected every CVODE export to be noisy. Three of the six are not, at least near their start values, so the solver's
name alone would have been poor advice. It also shows the limit of the test: a model that idles there may be noisy under load.

The first version flipped bits for only 20 steps, and called a chaotic map harmless: each flip was far below the last bit of its
state, and all were rounded away. Now the flips go on to the end, as a scout's wrong guesses do.

## Advice to suppliers

A guess counts only when it is right to the last bit, so your model should not amplify a wrong one. `convoy qualify` changes the last bit of each Float64 input for 500 steps, and says whether the change `stays small`
(under 1e-12 of the outputs' size) or `GROWS`. If it grows, loops prove only a few steps a round trip.

- **Export with a fixed-step solver,** at the run's step or a whole fraction of it. An adaptive solver turns a last bit into
  another sequence of steps, and so into an error the size of its tolerance. OpenModelica's default export is Euler;
  `--fmiFlags=s:cvode` is adaptive.
- If the model is too stiff for that, tell customers how finely its inputs matter, so that they can declare a
  [`resolution`](../docs/scenarios.md#keys).
- Within a loop, avoid counters, checksums and Float32s, which scouts cannot foretell.
- [Keep to your own folders, and keep no threads](../docs/fmus.md#scouts).
