# A guess's path through a host

## The problem

In the `hard` batch on separate machines, hosts used 34,500 s of CPU, and were what limited it. Scouts took 18,200 s and real
steps 1,200 s. The rest went on about 13 million exchanges: broker, agent, worker, scout, and the same way back.

A fleet on one machine hides that. Its agents have few workers and few brokers each, so their idle cost swamps the rest. So
`bench exchange` gives one real host a core, 26 groups and 36 stand-in brokers. It made the agent's cost 465 µs an exchange,
against about 410 in the batch. Its noise is 10%, so each pair below ran at the same time, and most again with their cores swapped.

No function stood out. A worker wakes twice an exchange, some 100 ms apart, and finds none of its own pages in any cache. About 220
lines of Python then took 330 µs.

## The result

µs of CPU an exchange, on a shared 32-core EPYC virtual machine. The later figures include fewer keepalives and packed real rows.

| | Agent | Worker, without real steps | Both |
| --- | --- | --- | --- |
| 250 exchanges a second, before | 430 | 535 | 965 |
| after | 357 | 226 | 583 |
| 520 a second, the core 85% busy, before | 250 | 396 | 646 |
| after | 208 | 178 | 386 |
| 14 real `hard` runs on 3 cores, before | 571 | 715 | 1,286 |
| after | 396 | 390 | 786 |

That is 1.65 times less. The aim was 3.

## The options

| Option | Measured | Verdict |
| --- | --- | --- |
| The rings, the comparison and the request in one native call, and the answer in another (`line.c`) | Worker 525 to 490 | Kept, as a step to the next. |
| **No bytecode at all in an ordinary round** (`relay.c`, `windows.c`, `stamps.c`), and real rows sent with the next answer | Worker 514 to 242, agent 429 to 392 | Chosen. |
| `SCHED_BATCH` for scouts and their workers | 3 to 10% of both. The agent's wait for its core fell from 3.0 s to 0.55 s. | Kept. |
| In the agent: no class patterns, the policy's verdict kept, a single frame read without a buffer | 10 to 60 less | Kept. |
| The agent sleeps 4 to 10 ms between passes, to serve several messages warm | Between 14% less and 15% more, and answers 5 to 14 ms later | Dropped. |
| The agent's heap in huge pages | About 6% of the agent | Dropped: 1% of a host, for a Linux 6.1 call and more memory. |
| The agent writes an answer at once, without a further pass | Nothing | Dropped. |
| Real steps every second, not every 0.4 s | About 10 in the worker | Dropped: saving would lag. |
| The agent passes a guess on undecoded | Coding is 3% of the agent | Not built. It must read the copy and the counts, and set the share. |
| More answers in one TLS record | Not measured | Not built. 26 groups have about 19 different masters, so there is little to join. |
| No check of the instances' files for a scout's answer | It is about 15 | Not built. A changed file could show one customer another's data. |
| The agent talks to the scout, past the worker | Could save about 130 | Not built. Turns, hangs and the file check would exist twice. |

The relay decides nothing. It calls the same `Windows` and `Line` that the Python path and the simulators call, and hands back
any other message, a late or ended scout, a window that needs a fork, and any doubt about the files.

## What is left

The agent is now the larger part. A quarter of it is the kernel's, and a quarter TLS, the WebSocket and the event loop. Another view of the
same time: an agent with one group uses 14 ms a second with one broker and 34 models, and 24 ms with 36 brokers. That is a quarter of
its cost at 250 exchanges a second. To go much further takes fewer exchanges, or an agent that is not Python.

In the worker, 80 µs are the kernel's, about 60 the Python of the real steps, and 20 packing.

Starting a group takes 18 ms, and its first scout 11 ms more.

## Scouts' own overhead

With a model that does next to nothing and warm caches, a window of 500 steps fell from 50 to 26 µs for one unit, from 82 to 46 for two,
and from 113 to 72 with two echoes. A scout now reads the clock about every 20 µs, not in each step. It no longer rewrites `HOME` and
`TMPDIR` between units, moves its oldest checkpoint with one copy in place of two, and sums echoes without branches.

On the real runs, what is not the models' fell only from 11% to 8.5% of the scouts' CPU. The rest is waking with cold caches, and checkpoints, which
save more steps than they cost. Link-time optimisation gained about 10 µs a window with echoes and nothing without, and was left out.

## Models with 200 outputs

A scout reads all of a model's outputs in each step, though the loop needs two or three. In `production`, moving them into the row took 7.7% of the
scouts' CPU. They now move a run of cells at a time, which saved 3 to 7% of a scout in `bench exchange` with such models.

Reading only what is kept or connected saves a further quarter: 1,123 µs against 1,490. On a fleet, four `production` runs took 25 to 38% less
CPU a scout step, most with the Python model, whose runs had been the batch's tail. It was first left out, for two risks, and taken once both had been
tried on a fleet. A scout misses a NaN in a skipped output, so other units step past the failure; but those rows are never released, and the run fails
at the same step with the same rows. A model that changes when such an output is read differs from its scout, which the probe does not show, as it reads
all; its loop is rebuilt once and goes on without scouts, with the right bits. Part of the gain is the stand-ins' own: they make up those
outputs in the get call.

**It was then taken out again** (it is commit `9d6154b`). The independent check pointed out that until such a loop is rebuilt, other suppliers' real units step on wrong inputs.
That breaks the third promise for a model that repeats itself perfectly, and `production` had met its target without it.

## Wrong guesses

- That moving a third of the worker's Python to C would save a third. It saved under a tenth. The first lines after a wake-up cost the most, so
  the gain came only when none were left.
- That the agent's cost was that of waking, and gathering would share it. With 36 links, each message still has its own socket and TLS state.
- That a worker at niceness 14 cannot interrupt its agent. In 62% of a profile's samples the agent stood in its write to a worker, waiting
  for the core.
