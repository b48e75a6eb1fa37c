# Foretelling last bits

## The problem

[Better models](models-that-foretell.md) left stiff cycles as slow as before: presses made 20 steps a round trip, and `hard` vehicles 47. Their guesses are right to 14 digits within ten rounds.
Then a slow state, such as a speed or a pressure, flips its last bit somewhere, and everything after that must settle again.

We took that for a limit of physics. A change of a twentieth of a last bit flips the output at one step in twenty, and which step depends on what the rounding left over, which no FMU shows.
But a scout passes over each row 20 to 40 times, with inputs that differ by just such amounts. Each pass is an experiment on that remainder, and we kept only the last.

Figures are from `experiments/loop_world.py`: steps a round trip at 60 ms, as geometric means of one run each on a busy machine. A mean moves by about 4% for no reason.
"Plants" are twelve of `other_plants.py` (seed 1, 8,000 steps), "controls" 48 of `odd_loops.py` (12,000 steps), and `hard` eight vehicles. **So the plants are now a kind that we have tuned on.**

## Options

| | Plants | `hard`, 8,000 steps | The master's ms a round on those |
| --- | --- | --- | --- |
| Before | 28.8 | 48.7 | 2.9 |
| Keep eight passes, and correct from the nearest at each step (`nearest_pass.patch`) | 34.7 | 54.7 | 6.4 |
| **Keep an interval for each remainder, and narrow it with each answer** | 44.2 | 57.1 | 4.6 |
| That, and dither the far rows' inputs to narrow it sooner (`dither.patch`) | 37 to 40, against 46 | | |

The interval needs 8 bytes a row, forgets nothing, and only ever compares two passes that begin from the same proven state. An older pass begins from hidden states that nobody knows.

Where an output is itself a state, a flip stays in it, so the rounding goes back into the model. Putting it into the right mode of a second-order model gave 38.4 for 34.6.

## It made a third of the controls slower

On the controls the mean fell from 92.5 to 82. Their outputs are scaled copies of states, so they are rounded several times and have no one remainder. A false flip that stays in a state costs more than a true one saves.

| Rule | The 16 controls that lost most (93 before) | Plants |
| --- | --- | --- |
| None | 68 | 46 |
| Owe the flips that were likely but not foretold | 62 | 46 |
| Only for signals whose intervals are seldom contradicted | 80 to 93 | 46 to 41 |
| Never put a rounding back | 98 | 27 |
| **Only for signals whose intervals beat plain rounding,** at 7 in 10 and at 8 in 10 | 90, 98 | 45, 41 |

We chose 3 in 4. It is the rule that models already obey: be followed as far as you have foretold. It also made needless an error term that grew with the contradictions.
An answer that just contradicts its interval empties it. Moving the interval to that edge, which seemed gentler, halved the reactors' pace.

## Levels

An integer or a stepped signal is rounded too, to a level in place of a last bit, and the same code serves. That took the slowest of the controls, which has two stepped signals in one cycle, from 14.5 to 19.
Declared resolutions need none of this, as the master has the unrounded value. Tuned `exported` vehicles made 36 before and 35 after.

## What it gave

| | Before: mean, slowest, passes | After |
| --- | --- | --- |
| Plants | 28.8, 7.4, 32 | 40.8, 9.8, 28 |
| Controls | 92.5, 14.6, 15 | 98.9, 18.3, 14 |
| `hard`, 12,000 steps | 54.3, 36.4, 20.0 | 64.9, 52.2, 18.4 |

On `hard`, a round costs the master a third more, and a step about an eighth more.

## A shorter reach

`hard` now waits as much for Newton's method to get through gear shifts and full pedals as for last bits. We expected a longer reach past the calm guesses to pay at last. It did not, and a shorter one costs them nothing.

| Reach, in rounds' worth | 8 | 2.5, as before | 1.2 | 0 | For comparison: half the depth |
| --- | --- | --- | --- | --- | --- |
| Pace, against before | 0.95 | 1 | 0.99 | 0.69 | 0.65 |
| Scouts' and units' CPU | 1.37 | 1 | 0.89 | 0.68 | 0.79 |
| Bytes | 1.42 | 1 | 0.81 | 0.61 | 0.73 |

So a strong loop reaches 1.3, and any loop whose scouts wait for cores or links 0.4. The controls pay for that with all that they had gained: 91 for 99, on 12 passes for 14. Weak loops with free cores keep 4: at 0.4, `night` vehicles make 79 for 133, on 8.2 passes for 12.1.

## Nudges one at a time (not kept)

A thermal row gains only a digit a pass, which [we could not explain](who-goes-when.md#fewer-passes). Printing each signal's share of unforetold change showed why. A gain that drifts within a block leaves a misfit,
which hides weak pins and slow decays: a radiator's came out anywhere from -0.0006 to 0.0003. One impulse on each pin, at different steps, leaves no such misfit (`impulses.patch`).

Fifteen digits then took 8 passes, not 12. But last bits took up the rest: `night` made 122 for 115, the plants 47 for 43, and `hard` 61 for 61, with one vehicle a third slower. The gear of
[bug 1320](bugs/1320-nudges-jump-a-gears-backlash.md) made 19 for 11. An impulse misses tasks, levels and noise, so a scout would have to choose between two kinds of probe. With such a choice the controls made 92 for 91, and four gears 24 for 21, which is too little for it.

## At full length

Twenty plants of seed 2, for all 180,000 steps, once at `43ab2086` and once with the intervals and the shorter reach. Every one got faster.

| Four of each: the slowest and the fastest | Before | After |
| --- | --- | --- |
| Presses | 17, 28 | 29, 45 |
| Grids | 48, 64 | 99, 105 |
| Heating networks | 339, 507 | 495, 679 |
| Geared drives | 12, 24 | 15, 31 |
| Reactors | 82, 163 | 95, 185 |
| **All: median, slowest** | **53, 12** | **100, 15** |

## 200 unseen vehicles

A tester (a model) wrote `experiments/other_vehicles.py` without reading the examples' models, and did not change it after its first run. Its vehicles have 11 to 20 cheap units, each of a supplier of its own.
These are all 200 of the seed `unseen`, for all their 30,000 steps, once, at `deaaa91c` on a very busy machine, as `loop_world.py FILE... -n 30000 -l 3600` measures them. No window failed. None was run for a night's 180,000 steps.

| 40 of each: the median and the slowest | As it is | With nudges of 1% (not kept) |
| --- | --- | --- |
| Electric cars | 100, 48 | 100, 48 |
| Hybrids | 101, 71 | 99, 77 |
| Trucks | 47, 30 | 65, 47 |
| Diesel buses | 103, 87 | 105, 86 |
| Series-hybrid buses | 97, 67 | 95, 72 |
| **All** | **96, 30** | 94, 47 |

**Both aims, 100 and 40, are missed.** Seven make less than 40, all of them trucks with a trailer and stops.

| The first 40 | Median | Slowest | Passes | kB a step | The master's ms a round |
| --- | --- | --- | --- | --- | --- |
| `43ab2086` | 80 | 37 | 21.5 | 1.67 | 3.4 |
| `deaaa91c` | 98 | 43 | 16.3 | 1.16 | 3.9 |

None got much slower. Nine lost something, and the six that lost most were run twice more, in turns. Two buses lost each time: number 23 made 123 to 129 for 132 to 148, and number 3 made 89 to 92 for 96 to 101.
With the old reach they made 148 and 108.

**Status does not name the slowest one's true cause.** For number 122, a truck with twelve gears, it says `last bits` of `axle.force`. The proof does stand there in 61% of the rounds, but 157 others get the same words.

| Number 122 | Pace |
| --- | --- |
| As it is, four times; at `43ab2086`, twice | 30 to 35; 28 and 30 |
| A resolution on `axle.force` | 51 |
| One on the engine's waste heat instead; on most signals | 49; 46 |
| None, but with the nudges of 1% that any resolution brings | 46 and 47 |
| Four gears, so that it shifts 21 times for 76 | 99 |

The second line alone would seem to prove status right. But rounding gained little beyond its larger nudges, and what costs the time is the gearbox ([bug 1681](bugs/1681-trucks-want-larger-nudges.md)).

Those nudges would meet the aim of 40 here, but they were chosen by looking at these vehicles. They also cost others: of seed 3, for 10,000 steps, 24 controls made 86 for 92, one of them 54 for 91, and 15 plants 61 for 62, one gear 18 for 25.

## Checked

- Seven of those vehicles, dealt to five suppliers on a fleet, had the digests of `convoy reference` over 12,000 steps.
- With AddressSanitizer and UBSan in `master/native` and `wire/native`, 418 tests passed, and nothing was reported for 965 solvers of random loops that took 70,000 random answers and 250,000 random models.
  Nor was anything for 60,000 blocks, which all came back whole and packed to the same bytes as in the usual build, or for 600,000 damaged ones.
- Five whole vehicles ran clean with UBSan alone. With AddressSanitizer none had ended after 200 s, and we did not find out why.
- The packing of changes is only ever sent, here as in 0.5.0, whose peers have another protocol number. Stored blocks use `shuffle`, which has not changed, and the stored data of 0.5.0 passes its tests.

## On a fleet

`python -m bench night --example hard --runs 12 --steps 16000 --brokers 3 --seed 73019`, in turn on a quiet machine of 32 cores. Every result equalled the reference. This has all the release's changes, not only these.

| | `7736882` | `cef8fd14` |
| --- | --- | --- |
| The batch, s | 31.8, 32.3, 32.1 | 25.3, 25.3, 28.5 |
| The machine's CPU, s | 276, 262, 254 | 252, 244, 248 |
| GB on suppliers' links | 0.42 | 0.28 to 0.30 |

## What is left

The aim of 40 for the slowest is missed. In a geared drive, a shaft's angle flips every few steps, and each flip moves the torque by thousands of last bits.

Costly packs still take 4 to 9 passes, for an aim of 5. None of these changes moved that by more than half a pass: such a group answers too seldom to narrow anything.
