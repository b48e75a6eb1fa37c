# Which groups go in a round

## The problem

Every group that was free went in every round, and passed over each row 10 to 30 times. That is the whole cost of a batch, and the whole time of a loop with a
costly group. We printed, for each round and group, its first changed input and the digits that had changed along its window. That showed three things:

- A row takes about 11 passes to reach 14 digits, and the rest go on last bits.
- Those do not settle from the front backwards. They die out all over the window at once, until a slow state flips and starts them again.
- A 1 ms pack went again as soon as it had answered, on inputs that the solver had only foretold. So its last bits came in two interleaved series, each of
  which was converging by itself.

Figures are from `experiments/newton_world.py`: steps a round trip at 60 ms, with scout steps a step in brackets, as geometric means of one run each on a busy
machine. The means move by about 4% for no reason. `experiments/cadence_rules.py` has the rules that lost.

## A costly group rests

The brackets are the pack's own steps.

| Rounds of rest after its answer | `driver`, 50 µs pack | `driver`, 1 ms pack | `costly`, six vehicles |
| --- | --- | --- | --- |
| 0 | 49.4 (9.6) | 4.5 (8.4) | **23.0** (10.4) |
| 1 | **54.3** (6.9) | **6.1** (5.7) | 21.1 (9.1) |
| 2 | 46.4 (6.7) | 5.7 (5.2) | 18.9 (7.7) |
| 4 | | | 15.9 (6.4) |

One round wins where the pack has a core of its own, and more where it has not. So the rest is a tenth of its pass and half of its wait for a core, in whole
rounds, and four at most. Probing one block in four, not two, saved another 0.3 passes.

We had guessed that the pack's first pass was wasted on rows that the others had not settled. Giving it only rows that were three rounds old lost 18%, and saved 0.6 passes.
Longer windows gave `costly` up to 16% for as much more work, and cost the 1 ms pack 12%.

## Cheap groups

On eight `hard` vehicles, every way of skipping work lost about as much pace as it saved:

| Rule | `hard` | Exchanges a step | `thermal` |
| --- | --- | --- | --- |
| All go in every round | **40.7** (20.7) | 0.235 | **135** (12.3) |
| A group whose first change is over a round's steps away goes every other round | 32.8 (17.3) | 0.220 | 119 (8.7) |
| Such groups all rest in the same rounds | 30.2 (19.4) | 0.256 | |
| That, and the others take half their window then | 31.4 (18.6) | 0.284 | |
| A group rests while one of its producers has an earlier change | 29.0 (15.2) | 0.214 | 118 (8.6) |
| The same, for up to three rounds | | | 84 (7.5) |

But in `thermal`, whose cycles are all weak, the second rule saves 29% of both steps and exchanges for 12% of the pace. Such a loop's models also change slowly.
Probing one block in four made it faster, as passes got shorter: 148 (14.3) became 165 (12.9), and with rests about 150 (10).

We first applied both to each weak *group*. That cost `hard` 11%, as its pack is weak and yet holds the proof half of the time. So they hold only in a loop
that has never had a strong cycle.

A group that waits for a core rests by the second rule too, whatever its loop, since pace is not its limit then. Sixteen night runs with three cores for
hosts took 59 s against 72, once each. The last runs of a batch never rest.

## Rounds that do not wait

With the fleet's own round trips, of 20 to 75 ms, a cycle's mean hop is a third shorter than a round. We expected 1.5 times the pace from asking each group
again as soon as it answers, and more under load. Four slow vehicles, and the same with a random wait of 15 ms on average at each scout:

| A round begins | No waits | With waits |
| --- | --- | --- |
| When the groups of the strong cycles have answered | 37.1 (21.5) | 26.1 (21.1) |
| At every answer | 39.4 (41.0) | 26.7 (34.5) |
| That, but a group goes early only for a change near the proof | 36.7 (34.8) | 26.9 (32.9) |
| When all but two have answered | 29.8 (20.1) | 21.0 (20.2) |

It gains nothing for twice the work and five times the master's CPU. A group that is out of step gets foretold inputs, as the pack did.

That suggested that models only disturb last bits. They do not: ignoring corrections of under 1.5, 4 and 16 units in the last place gave 47.3, 44.6 and 34.9, against 47.6.

## Fewer passes

A `thermal` row gains only about one digit a pass, and we blamed blocks too short to show slow responses. Blocks of 256 steps gave 135 (10.9), and nudges of 1e-5 and
1e-7 gave 154 (10.6) and 151 (10.7), against 154 (10.6).

## Not tried

A costly scout that sends its first rows while it computes the rest would be idle for one round trip a pass, not two and a half. Several scouts of one group
could follow each other over the window, each a few round trips behind the last.
