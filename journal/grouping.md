# Which units share a worker

## The problem

A signal between two groups crosses the network twice, by way of the master, and each group costs a worker.
That argues for large groups. But a group steps as one: if it holds a unit at the start of a chain and one at
the end, the chain becomes a loop and pays a round trip every step.

## The options

`python bench/grouping.py DIR` on the 400 scenarios of `convoy example night DIR`, seed 1. Means for a run:

| Grouping | Groups | Connections between groups | Units that wait in a loop |
| --- | --- | --- | --- |
| Each unit alone | 16.2 | 39.2 | 14.1 |
| **A supplier's units in one strongly connected component** | 13.4 | 36.9 | 14.1 |
| All of a supplier's units | 12.0 | 36.2 | 15.1 |

These are counts on the graph. The three were not timed on a fleet.

The second saves a sixth of the workers and can never make a loop. The third saves another tenth, but drags one
more unit a run into the loop, and the night's costliest models (up to 1 ms a step) are the downstream ones. In
a loop, scouts would multiply that cost. Merging a supplier's neighbours in a chain would be safe too, and was
left out: it can save at most the 1.4 groups between the last two rows, and separate groups can be placed and
moved by their own cost.

## Costly units on their own

The slowest `hard` vehicles all had a drive shaft, whose supplier also makes the radiator. The shaft is in a strong cycle, so its scout passes over each
row 33 times, and took the radiator with it: ten times as costly, and content with 9 passes. Units that are not wired to each other can part without
adding a hop. Eight vehicles, six with a shaft, in `experiments/newton_world.py`:

| A supplier's units in a loop | Steps a round trip | Scouts' CPU a step | Exchanges a step |
| --- | --- | --- | --- |
| Stay together | 38.5 | 700 µs | 0.244 |
| **Part where they are costly and not wired** | **42.9** | 595 µs | 0.245 |
| Part wherever they are not wired | 41.4 | 589 µs | 0.338 |

The line is at 4 µs a step, as probed: over a window of 1,000 rows, that is a few times what an exchange costs. It also gives each module of a pack a core:
three `driver` vehicles with three modules of 50 µs went from 40 steps a round trip to 60.
The probe knows only default parameters, and is noisy, so a model near the line may be grouped otherwise another night. That changes no result, but
`compare` must then fetch rows where it would have compared digests.

## Smaller choices

- **A delayed connection is an edge like any other.** Leaving it out would split a delayed loop into stages that
  read from later ones, and the master relies on there being none.
- **The master delays and samples signals between groups, and the group does so inside.** Two inputs of a group
  that read the same signal with the same delay and period share their cells, so it is sent once. Each applies
  its own conversion.
- **An output is in the row if it is connected or kept**, since replay needs all that was connected.
- **Tarjan's algorithm has its own stack.** A recursive one would meet Python's limit of 1,000 frames on the
  longest chain that a scenario may hold.

`tests/scenario/resolve/test_meaning.py` steps 150 random graphs by their plans alone, one stage after another, and
compares every value with the plain loop. It checks the groups against a transitive closure.
