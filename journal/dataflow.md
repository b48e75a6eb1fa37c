# What the master sends, and how it knows that the answer is right

## The problem

A barrier for each step costs the slowest supplier's round trip, whatever the wiring. Before any product code, the peers
took these milliseconds a step with 16 units at 60 ms: HELICS 63 on a ring and 0.25 on a chain, mosaik 123 on both, and
libcosim with proxy-fmu 185 and 184. Only HELICS pipelines a chain, and none survives a crash. So stepping had to be
dataflow, and the design had to leave room for failover and for scouts.

The options below were weighed on paper, except where they have numbers.

## Who applies delays and sampling

| Option | For | Against |
| --- | --- | --- |
| Forward each producer's rows, and let the worker line them up | Sampled signals could be sent only when they change | The worker needs a front for each producer, and so does every snapshot. A supplier would learn the run's delays and who feeds it. |
| **The master gathers ready-made input rows** | A worker sees one stream: row in, row out. Replay, guesses and digests are all the same operation on that stream. | A sampled value is sent for every step. |

We chose the second. One native type, `Wiring`, gathers input rows, compares a scout's guesses with them, and builds
the saved row. Holding a producer's last row when asked past its end turned out to be all that a first guess needs.

## One buffer for a run, or one for each group

A source with no inputs runs a whole credit ahead: 65,536 rows. In one wide table that is 15 MB for each of the night's
runs, 6 GB in all, nearly all of it empty. With a buffer for each group only the narrow source grows.

## Digests across a failover

A new master checks the rows that hosts send again, but it holds only what is saved, and a block may begin before that.

- A digest cell in every row needs no boundaries, but adds about a third to what suppliers upload.
- A running digest would have to be saved with every record.
- **The worker keeps its unsaved inputs beside its outputs**, and on attaching cuts them at the step that the master
  holds. Any range can then be hashed. It costs about a second of rows in each worker.

Rows that come back after a failover must feed their own loop before they are checked, or two groups would each wait
for the other. So a row is checked before it leaves its stage, not before it is used inside it. A mismatch rebuilds the
stage from its last checked row. A scout that disagrees with its real unit takes the same way out.

## Turns

Replays travel behind other traffic, so an `Attach` can overtake the blocks of an earlier attachment on the same
connection. The first plan was to trim overlaps at both ends. A late block with the right first step and another length
would then leave the two ends waiting for each other. Numbering each attachment, and ignoring every block of another, removed
all the overlap cases.

## A failed run keeps the same rows every time

Failing at the first error message would make the saved rows, and even the unit blamed, depend on timing: a downstream
unit may fail at an earlier step, but later by the clock. An error at step k instead lowers the run's end to k - 1, and
the earliest error wins. A crash loses the rows of its slice, so after the second crash a third copy is fed only up to
the step before.

## What we measured

`journal/beside-helics.md` has the figures. The master, the agent and the stepper passed 120 seeded runs on a fake
clock, with random graphs and faults, before the broker service existed, and the first run on real sockets finished
without a change to them. Keeping I/O out of them paid for itself at once.

## A wide replay

A unit with 500 outputs and 2 µs a step took 17.5 s to replay 166,000 steps. We expected a slow copy or comparison, but no process
used over 4 s of CPU. The replay sent 660 MB of rows that the master already had, 1 MiB a round trip.

| Option | Verdict |
| --- | --- |
| More in flight | Not built. At 200 Mbit/s those rows still take 26 s. |
| A hash for each row | Not built. It finds the step but not the unit, and saves nothing for a group with one output. |
| **A 128-bit hash for each block, and the rows if it is wrong** | Chosen: 3.7 s, of which 2.4 s is the broker reading its log. |

The worker still has the rows of a block that is not yet accepted, so a new turn brings them. The hashes at first went in the bulk
lane, as the rows had. A test then showed that news of a crash overtook them, so a model that differed and then crashed was retried for ever as its host's trouble.

## Queues and endings

A group may compute step k as soon as the rows that step k reads are exact. One `Schedule` type says which those are. The master applies it, and
sends each group ready-made input rows, packed as changes. So a chain streams at CPU speed, a loop with declared delays advances that many
steps a round trip, and a one-step loop takes a round trip for each step, unless scouts prove more.
A group takes a step whole, so groups are split and ordered until each reads only earlier ones within a step. A slow unit's rows repeat
between its own steps, and only its own are sent and stored.

| What | At most |
| --- | --- |
| A group's lead over the saved step | 65,536 steps plus twice its run's longest delay, and 32 MiB of outputs, tables and inputs. A broker's runs share 1 GiB. |
| In flight to one copy | 8 MiB, and 1 MiB of inputs while it catches up. |
| Queued on a host's link | 4 MiB each way. Beyond that, workers keep their rows, and masters send each copy one block at a time. Heartbeats overtake rows, and any byte is a sign of life. |

A unit's error or a stop lowers the run's last step. The run ends once the rows up to it are saved, so they do not depend on timing.
If several groups fail in one step, the first in the plan is named, so those before a failed one attempt that step too. After a crash between
calls, blocks are halved until its step is known.
