# Integers, slower tasks and false echoes

## The problem

A batch ends with its slowest run. `hard` vehicles made 40 steps a round trip, but those of the kinds `counts`, `rough` and `shaft` made 23 to 31,
and an OpenModelica car whose torque request crosses as an integer made 12.5. An 8-minute night needs 32 from each.

We recorded every guess of every round in `experiments/newton_world.py`, and drew its error against the proven row, by round and by step. Each kind
had a picture of its own:

| Kind | Picture | Cause |
| --- | --- | --- |
| `counts`, the ECU | Errors of a percent that recede 10 to 15 steps a round | The cycle's chain of models broke at the integer, so it relaxed plainly. |
| `rough` | The same, between 1e-12 and 1e-15 | Its controller runs once in five steps. Nudges at every step explained a fifth of its response, so it had no model. |
| `shaft` | All rows right to 15 digits long before they are proven | Last bits, and echoes that spoiled rows which were right. |

Figures below are steps a round trip on the fake clock, start-up included, from one run each of 4,000 to 20,000 steps. `hard` is ten vehicles of 8,000 steps,
whose mean moves by about 4% from run to run. The window's rules changed meanwhile, so compare only within a table.

## Integers

| | `hard` | The ECU |
| --- | --- | --- |
| Before | 36.4 | 14.7 |
| Models for integer pins and outputs, and for slower tasks | 42.1 | 26.8 |
| **Nudges that grow until the integer moves by four levels** | 42.6 | **80.9** |
| That, without an echo of the integer itself | | 28.0 |
| That, with other signals' echoes passing through the integer | | 31.9 |

We had thought that the master must know the value before rounding, to foretell a flip. It need not. It rounds the change that a model gives, which
gets within a level. The rest is done by **the integer's own scout**: it has the true rounding, and an echo tells it what each flip does to its inputs.
The echo of a last bit, on the other hand, must not pass through an integer, as nothing would really come back.

A nudge can offend a model that checks a rolling counter or a checksum, and would spoil the fit of all its outputs. So an integer is nudged only if it has had
eight levels, neither jumps nor counts evenly, and then only within the values that it has had. An early version fitted a gear, got an integrator from one chance
flip, and later followed it: 24 steps a round trip for 62. Such outputs now get no terms.

## Slower tasks

The greatest common divisor of the gaps between a response's changes is its unit's period. The fit takes only those rows, and the master steps the model
only on that beat. A `rough` vehicle went from 28 to 51. Twelve rows a block are few, so weak pins are fitted badly. Tying a lag's two weights, to save
a regressor, gained nothing (42.1 against 43.3). A task of more than 15 steps is not found.

## Stepped Float64s

Sensors and gateways often give whole multiples of something as a Float64. We moved the ECU's gateway into its group, and made drivers that round their speed inside.

| | The gateway | A driver that rounds to 0.1; 0.01; 0.001 m/s | And filters, 0.01 |
| --- | --- | --- | --- |
| Treated as smooth | 28 | not run | not run |
| A common divisor of the response | 104 | 27; 45; 21 | not run |
| **A second pass, with nudges 100,000 times finer** | 98 | 34; 40; 44 | 44 |

The divisor cannot be found behind a filter, and behind an integrator it found a step that was 900 times too small. Now an output counts as stepped if it follows
the nudges but not the finer ones, three times in a row, and the noise of its fit gives the size of a step. One probe in 17 is such a test. An output that
follows one pin smoothly and another in steps is still taken for smooth.

## The shaft

A speed is a slow state: a last bit of its torque flips one of its own about once in a thousand steps. A linear echo through it says "a thousandth of a bit", the next
model multiplies that by hundreds, and the scout consumes an input that never happens. The shaft's proof crept 30 to 100 steps a round over rows whose inputs were all exact.

| | Eight shafts | `hard` | The Euler car |
| --- | --- | --- | --- |
| Echoes as they were | | 35.1 | 105 |
| No echo below three last bits | 30.2 | 36.4, and 42.6 with the models above | **43** |
| **No echo through a slow state** | 32.3 | 45.3 | 105 |

The first cure was on `main` for four minutes before we ran the Euler car. If the remaining ways lead through only one supplier, the echo would be that supplier's
response alone, so there it is taken through all ways, and dropped if those too have only one. Following only the signals that carry an echo took its CPU from 147 to 28 ms a run.

Dropping those took the Euler car from 126 to 42: its best echo had in effect been one supplier's response. We left it dropped, and looked at what it had hidden. The master gave a pin inside a group
the unrounded change of its signal, so a fraction of a last bit in the speed became false bits of the pedal. With the rounded change the car makes 82 to 94, and other vehicles are as before.
The fleet's figures below are from before both changes.

What is left of the shaft looks inherent. The rotor's rounding noise flips the speed every 100 to 200 steps, and at low speeds every few. The exact torque then needs seven
hops to come round. So shafts are the slowest kind still, and a [resolution](resolutions.md) is their cure.

## What failed

- **Holding the speed's guess until its inputs stand still.** Each round rolls its flips afresh, and we reckoned that keeping one roll would prove up to 1.7 times as much.
  It made 16.5 for 36.4. Held only near the front, the shafts made 23.2 for 30.2. Later rolls are better ones.
- Leaving out the master's corrections of under three last bits: 28.7 for 35.1. Only for slow states: no change.
- Keeping an older model where a fit fails: 38.9 for 42.1. Nudges of 1e-5: 37.0 for 42.1.
- Within the noise: echoes from other blocks of the window, for weaker groups, or only loud ones; probing again from 2% of a range; not probing steady models again.

## A loop at rest

Two lags that had settled made 2 steps a round trip, for good. Their true steps round to nothing, but guesses that go on by two last bits are just as consistent, and
the proof pushed that error ahead of it. If a signal's proven value stands for eight rounds while its next guesses leave it, those are now set back. The run went from 13 to 630.

## Windows that failed

On separate machines, 39 of 200 runs had a window in which a scout failed or ran wild, where 1 to 7% had before. The fake clock gave none until we made answers late at random, and then 2 in 50 runs.
We suspected the new rule for [outputs at a limit](resolutions.md), but guesses were wilder without it. A late group gets a made-up answer, the guess less its model's change, and that
alone had no bound: we saw 1e37 for a value of 24. Once the model was replaced, it became the guess. It is now bounded like any correction, and 30 runs had no such window. That is too few to be sure.

## On a fleet

`python -m bench vehicles` at `522a36d`, 30,000 steps at 60 ms, on five cores. Other parts of the scouts had changed too. Every result equalled the reference.

| | `e3516c4` | After |
| --- | --- | --- |
| 16 `hard` vehicles, of seeds 9201 and then 58213 | 39.5 (21) | 50.2 (20) |
| `rough`; `counts` without a shaft; all with a shaft | 26 to 29; 27 to 31; 23 to 27 | 57 to 60; 63; **29 to 31** |
| The ECU car; the car with CVODE, a shaft and the ECU | 12.5; 7.3 | 133; 9.5 |

## Not tried

Float32s and Booleans. Fitting differences where an output is noisy: the running sums turn its noise into a drift, and a filter's decay came out a fifth too low.
