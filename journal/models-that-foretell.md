# Models that foretell

## The problem

A batch ends with its slowest run, and some calm loops crawled at 2 to 20 steps a round trip. We knew three: rounding residue, a guess below zero, and a command that hunts
between two levels. On `exported` vehicles with resolutions, the signals that stopped most proofs had a clean fit in a third of their blocks or fewer.

Three examples do not show a kind. So `experiments/odd_loops.py` draws control systems of 5 to 15 units, with levels, counts, relays, backlash, dead bands, saturation, stops, resonance, roots and residue.
`experiments/loop_world.py` runs them with real scouts on a fake clock. We tuned on 48 of seed 1, for 12,000 steps, and on four `exported` families.
Figures are steps a round trip at 60 ms, as geometric means of one run each on a busy machine. A mean moves by about 4% for no reason, and one system by 30%.

## What each change gave

Each row has those above it.

| | 48 systems: mean, slowest | `exported`, rounded | Its scouts' and units' CPU, µs a step |
| --- | --- | --- | --- |
| Before | 46, 3.3 | 32 | 1,050 |
| New fits, and nudges for inputs that stand still | 65, 10 | 35 | 980 |
| Guesses keep their sign | 68, 12 | 39 | 860 |
| Only signals with models count against calm | 79, 15 | 40 | 950 |
| Trust | 80, 15 | 41 | 880 |
| A signal that hunts is echoed | 86, 14 | 41 | 890 |
| The reach follows the depth; searches are rarer; doubt is inherited | 88, 14 | 42 | 630 |
| A faint input must be heard alone | 93, 14 | 41 | 690 |

Eight `hard` vehicles made 47 before and after. They wait for last bits, and their models were good already.

**On 64 systems of seed 2, for 40,000 steps,** which we had not looked at, the median went from 42 to 115 and the slowest from 3.3 to 21. Thirty were below 40, and four still are.
None lost more than 13%. They come from the generator that we tuned on, so this is no test on unseen *kinds*. On fleets at 40 ms, the three known cases now make 178, 86 and 185.

### Fits

The old fit was one regression on running sums, of order 2 at most, judged by its own residual. Sums turn noise into a drift, and a shaft under a mass needs three states.
The regression is now repeated on signals that have passed the last one's decays (Steiglitz and McBride), and a model is judged only by *running* it on the nudges.
Where one block does not give a good model, the last eight probes are pooled, up to order 4. That also finds tasks and own steps of up to 64 steps, of which a block holds too few.

With order 2 at most, the mean was 75 and the slowest 4.6. Fits took a sixth of the scouts' CPU on `exported`, until a full search was made only at every eighth probe or after a surprise.

An input that stood still for a block was not nudged, as it might be a setting. But a rounded speed stands for seconds at a cruise, just when its loop dithers and most needs a model.
It now counts as moving for 32 probes.

### Faint inputs

| Option | Outcome |
| --- | --- |
| Nothing, with the new fits and trust | Slowest 3.0. |
| A small term counts once two fits in a row agree on it | Slowest 14, but our own test still got chance terms. Residue is never negative, so its nudges have a mean, which fits the same misfit every time. |
| **An input that gets a term is nudged alone once** | Chosen. It is exact, and costs one pass over one block for each input. |

### Calm

The window reaches only so far past the guesses that have stopped moving. A rolling counter or a residue moves over its whole range in every new row, so it held the window back for two rounds in three.
We had not suspected this, and it gave more than trust and echoes together.

### Trust

After each answer, a block's model is scaled by the share of its foretold change that came, if that was under a half. We had expected this to be the cure for the whole kind. It gave 1 to 2%, which is noise,
and did not save a loop from a chance term. Scaling at every answer was no better (39 for 41). It stays because it bounds what an unknown misfit can cost, and because starting new blocks
from a signal's usual trust gave `exported` 42 for 38: its brake controller's speed had a model that was wrong in every block.

### Hunting

The scout tells that an output is stepped from its answers to nudges. Coarse levels give no answer at all. The master can see it: only a stepped signal goes straight back to the very bits of its previous level.

## On other kinds

A tester then wrote `experiments/other_plants.py`, and nothing has been tuned on it. These are its 40 systems of seed 1, wired exactly, for all 180,000 steps. Each ran once before and once after the changes, in turn, on a busy machine.

| Eight of each | Before: median, slowest | After | Status names |
| --- | --- | --- | --- |
| Hydraulic presses, with sticking and end stops | 21, 14 | 20, 14 | the valve's flow, or the ram's speed |
| Power grids of three machines | 42, 33 | 45, 36 | a machine's speed |
| Heating networks | 303, 134 | 328, 250 | a radiator's heat |
| Geared drives, with backlash and friction | 12, 2.3 | 16, 8.5 | the gear's torque |
| Cooled reactors, with slow controllers | 137, 84 | 127, 81 | the jacket's temperature |
| **All** | **42, 2.3** | **45, 8.5** | always `last bits` |

**The aims of 100 and 40 are missed, and most of the gain does not carry over.** The geometric mean rose by a tenth, on the same CPU. Eighteen systems are below 40, where 19 were.
None got much slower, but all eight reactors lost 4 to 14%, which was not traced. These systems have few stepped signals. They have stiff cycles, in the drives between only two suppliers, which get no echo.

To test the cause that status names, we did what it advises, for 15,000 steps:

| | Exact | The named signal rounded to 2^-24 | All to 2^-24 | All to 2^-16 |
| --- | --- | --- | --- | --- |
| The slowest press | 15 | 18 | 60 | 51 |
| The slowest grid (one of its three speeds) | 34 | 33 | 200 | 200 |
| A drive without backlash | 8.3 | 46 | 64 | 60 |
| The slowest drive, with backlash | 7.5 | 9.4 | 7.8 | 8.3 |

So `last bits` is true of three, though rounding the named signal alone is seldom enough. It is false of the slowest system of all ([bug 1320](bugs/1320-nudges-jump-a-gears-backlash.md)), whose nudges are too large.

The solver's tests, and 6,000 rounds of random models, answers and earlier rows, gave no report under AddressSanitizer and UBSan. Nor did 10,000 fits to odd responses. The scouts' own tests passed with UBSan alone.

## Rounded loops with adaptive solvers

With 12 bits on every wire, 65% of the rounds stopped in one cycle, between the chassis's acceleration and the wheels' loads. We took that for a misfit, as its fits were unclean. It is the solver's noise, at 4% of a quantum.
Any flip rolls it afresh, and no model can foretell that. So the bits have to be chosen for each output, and status lists the signals that stop the proof.

| Before these changes | 14 bits | 12 | 10 | 14, with 8 on that cycle | 12, with 8 on it |
| --- | --- | --- | --- | --- | --- |
| Steps a round trip | 12 (one vehicle) | 22 | 29 | 32 | 34 |

A tighter `tolerance` on those units changed nothing, as OpenModelica ignores it. Over 50,000 steps, two icy vehicles make 21 and 22, and one with the costly pack at a step of 50 ms makes 35.
While the anti-lock valves chatter, a loop makes 2 to 4: that is a relay between only two suppliers, which may get no echo.

## What failed

- A reach of 200 steps in place of 64: 36 for 41, on half as much CPU again. A depth of 30 or of 10 changed nothing while the reach was fixed, which is why it now follows the depth.
- Probing every second or fourth block: 40 and 37 for 42, and hardly less work, as rows took more rounds.
- Nudges that stay for some steps: a share of 0, a quarter and a half gave 89, 91 and 88.
- Leaving out corrections of under one level for a signal that hunts: no change.
- **Costly groups,** on eight vehicles with packs of 50 µs to 1 ms. They take 6.8 passes, for 19.6 steps a round trip. Checkpoints of up to 4 MB in all eight slots gained about 2%, and were not kept.
  Half the window gave 6.1 passes and 18.8; a shorter reach 6.7 and 19.9; five times the rest 6.7 and 18.7. The aim of 5 passes is missed.

## What is left

[Foretelling last bits](last-bits-foretold.md) later helped the first three.

- Stiff cycles, such as gears and hydraulics, unless they are rounded.
- The slowest of the tuned kind have two stepped signals in one cycle, such as counts and levels. Each scout has its own rounding and needs the other's.
- `hard` vehicles, whose limit is last bits.
- With several stepped signals, status names the one that jumps most, which may only follow another.
