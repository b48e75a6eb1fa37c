# Units' own steps, delays of 0, means and events

**The problem.** Every unit took the scenario's step, and every connection lagged by at least one. An SSP component's own step was dropped, so
a model that counts whole steps stood still, and its run passed. A model exported for 0.1 s failed at step 1. An Int32 could not feed a Float64.
Which row a step reads was worked out in five places, each for a delay and a period alone.

## One rule

`Schedule` has the delay, the period, both units' strides (their steps, in the scenario's) and whether to average. It gives the rows that a step reads,
and the last step that a row feeds. The marks, the proof, the forecast and the loops' lags use only the second. A C header has the first for masters, the solver
and hosts. The reference and the checker each state the rule anew.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What is a slow unit's step number? | The scenario's. Its group passes idle steps without a call, and its rows repeat. | A count of its own. Marks, digests, snapshots, credit, stops and results all rest on one count. |
| Who averages? | The master between groups, and the host within one. | Always the host. It would be sent m times the values, and a guess would have to match before the mean is rounded. |
| Who applies events? | The host, last before narrowing. | The master, which never sees a wire inside a group. |
| A delay of 0 from supplier A to B and back? | A's group is split. Groups, and their units, lie in stepping order. | Half steps in the protocol. |
| A slow and a fast unit of one supplier, in one loop? | One group, as before. | Two groups would overlap their CPU, but send their wires over the network. Not measured. |

With that order, the proof and the naming of failures needed no new rule: induction goes over steps, and within one over groups.

## Sending and storing only a unit's own steps

We guessed that repeated rows would cost nothing, as links carry changes and disks hold zstd. They cost *more* on a link than a fast unit's, because
a staircase has no small differences. Bytes for 5,000 rows of 20 sine waves:

| Stride | Link, before | Link, now | Its own rows alone | Disk, before | Disk, now | Its own rows alone |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 346,172 | 346,172 | | 139,330 | 139,330 | |
| 2 | 565,370 | 193,908 | 193,776 | 178,080 | 78,429 | 77,313 |
| 10 | 591,174 | 49,641 | 49,488 | 120,058 | 20,464 | 19,178 |
| 100 | 106,047 | 6,633 | 6,450 | 16,536 | 4,068 | 2,900 |

The packers now find each column's beat, as the common divisor of the gaps between its changes, and pack only those rows. They need no plan, so sampled
wires gain on links too. On disk it is a second format, used only by runs with slow units. In memory, rows are still whole.

## With scouts

The first `demo` vehicle, 10,000 steps at 60 ms, on four cores of a shared machine, three times each in turn:

| Coupling | Steps a round trip |
| --- | --- |
| As before | 96, 95, 94 |
| Four thermal units at 10 times the step | 94, 93, 102 |
| Those with means on their seven float inputs | 79, 79, 92 |
| No delay on four wires of the drive train | 84, 81, 79 |

Nothing was tuned for these. The solver passes a new guess on within a step, in stepping order. Echoes take a delay of 0 for one step.

## What we got wrong

- **The general rule slowed plain wires.** A pass of the solver took 9 to 16 ns a pin and step, where 0.5.0 took 7.5 to 10 beside it. With a short path for plain wires, it takes 7.3 to 8.5 against 7.3 to 8.1.
  A host's step of a trivial model takes 171 to 179 ns against 159 to 176, with this release's other changes.
- **Step 1 is part of starting,** and all groups were asked for it at once. They are now asked in the plan's order, as far as their inputs are there, so the unit that fails first is the reference's.
- **A failure can need one more row.** Groups before a failed one must attempt its step. With no delay, that row must leave an earlier stage, so a block that can never be checked must be redone for it.
  3,200 random stories did not reach this case, which has a directed test.
- **`1 * x + 0` is no identity:** it turns -0 into 0. Widening skips it. And a rounded Float32 that an event adds to must travel as a double.
- **A plan's list of connections lacked `average`,** so a rerun would have lost it. The property test's round trip showed that.

## A declared fixed step

A model that cannot vary its step, and names one in its `DefaultExperiment`, is refused any other. By the standard that only means equal steps, and some such models take any multiple.
Others take one step of their own whatever they are asked, and FMI 2.0 gives no time by which to notice. Nothing tells the two apart, so the scenario must: `any_step = true`. A multiple of a `fixedInternalStepSize`
needs no such line, as the standard defines those, and a drift is noticed. The cost is that some sound scenarios of 0.5.0 need the line. None of 149 public FMUs does.

## How it was checked

- Random systems of a real FMU, with all of this and every kind of widening: groups that run ahead and go on from snapshots, and the reference, against the checker's loop over FMPy. 77 seeds, and 8 systems on a fleet that loses a host.
- Toy models under real masters with takeovers and killed hosts: 1,200 seeds, half with a stop, and 3,200 in which units fail in one step. 160 seeds of the whole-system simulator.
- `convoy fleet chaos --mixed` for 40 s: 92 finished runs, 362,202 rows and 7 recoveries, none from a snapshot. It kept every promise that it checked.
- A snapshot that 0.5.0 made of a group with delays and periods restored, and gave that release's bits.
- A tester (a model) wrote a loop over ctypes from the rule alone, and an FMU that hashes every time, step, tick and input. On a fleet with scouts, 310 random systems
  had its bits, or failed at its row. 64 of them were in batches that lost hosts or brokers, with 30 units restored from snapshots or images. The checker's loop agreed on 60 more, and 60 plain ones had the bits of 0.5.0.
