# Newton's method for the whole loop

## The problem

The example night's loops were kind: one short strong cycle, and smooth signals. Turns and the correction of a single cycle
([scout-rounds.md](scout-rounds.md)) were built on that. A night of vehicles that we had not seen took 28.7 minutes, with hosts 13% busy.
On `hard` vehicles, whose control cycles cross five or six companies, `572dd92` made 4.0 steps a round trip for 26 scout steps.

A simulator with no network had shown the way: a linear model for each output and block of 64 steps, solved row by row for the whole
loop. On our eight tuning vehicles it made 43 steps a round, and 46 with echoes. Without models it makes 5. It had also shown what fails:
one model for 1,024 steps, windows far past the settled guesses, weak groups every third round, and guesses from a similar run.

## How we measured

`experiments/newton_world.py` runs the real master, steppers, scouts and FMUs on a fake clock, and charges each piece of work its CPU time.
A real fleet gave 33.0 steps a round trip where it gave 36.2. Figures are steps a round trip at 60 ms, start-up included, with scout steps
a step in brackets. They are geometric means over six `hard` vehicles of seed 2 and 20,000 steps, from one run each on a busy machine.
A trivial change moves one vehicle by 20%, and the mean by about 4%.

## What the product needed beyond the simulator

- **A group is not a unit.** The simulator nudged each unit alone. A scout can only step its whole group. So it adds nudges to the inputs from inside
  the group as well, and regresses each output on what its unit really got. Signals inside a group have a model at the master, but no values.
- **Answers arrive at any time.** Rows that a slow group has not seen get a made-up answer, so that its model stands in for it. When the true one
  comes, the made-up rows are shifted to join it.
- **Echoes change what a scout consumes,** so it sends those inputs back, and the proof compares them. The proof itself did not change.
- **An echo is a lumped response,** in 24 spans of lags up to 384 steps, and never another unit's coefficients. At first only a loop of two
  groups got none. Then we saw that in a star, the hub's echo is each leaf's own step response. Now each pair of a signal and a pin needs two
  other suppliers on the ways between them. That took `hard` from 43.7 to 42.9, the Euler vehicle from 130 to 118, and nothing from the others.
- **The scout works beside its worker.** The worker used to wait for it, so a scout with no core stopped real steps. Its rows now lie in a ring,
  so it is forked once a run, not every 16,384 steps, and it is not killed for having had no core.
- **Real steps go every 0.4 s,** as nothing in a loop waits for them.

## Options

| Change | Steps a round trip |
| --- | --- |
| The first version | 31.3 (22) |
| The same without echoes | 32.2 (22) |
| With a first window of 1,024 and rounds timed by the strong cycles: the base for the next rows | 34.2 (23) |
| Echoes renewed every other round, not every 22nd, from a block nearer the front | 37.2 (24) |
| A block probed again once a pin moves by 0.2% of its range, not 3% | 37.2 (25) |
| The pace averaged over 64 rounds, not 16 | 35.9 (22) |
| A block probed on its first pass, not its second; on its fourth | 24.0 (26); 35.5 (23) |
| A window half as long again | 37.7 (31) |
| **The three gains together** | **40.6 (21)** |
| That, probing again from 0.01%; with nudges of 1e-6 too | 39.7 (22); 39.9 (22) |
| That, with echoes for groups ten times weaker | 39.1 (22) |
| That, with weak groups resting while only their far rows change | 39.0 (21), and 1% fewer exchanges |
| **With the first block borrowing the second's model** | **41.9 (22)** |

Extrapolating to order 4 in place of 2 gave nothing (35.1 against 36.2 on all eight).

**Echo stays.** Without it, `driver` made 66.5 (19) against 84.6 (12), and the OpenModelica Euler vehicle 30 (16) against 70 (9). On `hard` it
pays only if it is fresh. It costs two more streams for each group that has one: 2.5 against 1.9 kB a step.

**Bytes.** Each column of a window now skips its unchanged rows, and packs runs of 16 by whichever of four orders of difference takes fewest bits.
With only the loop's signals travelling, a `hard` step takes 1.9 kB of scout traffic, against 4.5.

## Wrong guesses

- We took the first version's shortfall for a limit of the method, as its steps a *round* equalled the simulator's. The simulator was not the ceiling:
  fresher models and echoes beat it.
- We put a start of 48 crawling rounds down to the vehicle's first transient. The first block is never whole, so it was never probed.
- A window of 30 rounds' worth starved a 1 ms pack, which answers every sixth round. It shrank below one block, lost its models, and made 1.3 steps
  a round trip. The window now allows the slowest group 15 passes over a row.
- We expected to gain much where round trips differ, by not waiting for far thermal groups. It was 5% (29.3 to 30.9), and a first rule lost 14%,
  since a standing vehicle has no strong cycle. Their last bits need rounds as much as any.

## Not tried

[Models for integer signals](stepped-signals.md) came later. Sending guesses with fewer bits where they are far off.
Splitting a costly group's window, so that its first rows travel while it computes the rest.
