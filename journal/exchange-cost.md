# What a night costs on one machine

With 400 runs on 32 cores, the night is bound by CPU. Current figures are in docs/performance.md.

## Where it goes

Without scouts, 400 runs of 1,000 steps took 2,711 s of the machine's CPU, which is 6.8 ms for each step of each run:
1.8 ms in brokers, 2.6 in agents and 1.8 in workers. The models themselves need 20 to 50 µs. The rest is the exchange.

With scouts, a step cost 770 to 910 µs (100 runs on 8 contended Xeon cores, five samples of 5 to 10 s). In one
sample, scouts took 37%, workers 32%, agents 15% and brokers 15%. Scouts do not make an exchange cheaper, but share
it among many steps.

A profile showed nothing to cut out. The interpreter's own loop was the largest entry, and no kernel function at work
passed 2%. In a broker, the largest were socket writes and SQLite's commit, both of which include waiting for a core.
So the exchange's code was left as it is. A large gain would need the worker's and the agent's loops in C, or fewer
processes on the path. The worker's loop was [later moved to C](host-path.md).

## Tried: brokers before hosts

Each node of a fleet leads its own session. Linux's autogroups then give each the same weight, so a broker that needs
half a core competes as an equal with every small host. One broker had waited 51 s for a core and run for 14 s.

Setting the hosts' groups to nice 10 brought a status answer from about 0.3 s down to 0.04 s, and the median failover
from 3.9 s to 2.4 s. But the runs slowed from 66 to 47 steps a second, and brokers used 0.88 cores, not 0.60, probably
because a prompt broker batches less. That is one noisy sample each way. It was dropped, also because real brokers
have machines of their own.

The same grouping hides a shortage from the hosts. Their lag was 1 to 2 ms on saturated cores, as the wait comes
before the agent reads a message. So on one machine, runs with time to spare may not give way as they should.

## The failover's tail

Under the night's load, most runs saved again within 4 s of losing their master, but the worst took 6.0, 9.2 and
9.9 s after three faults. We suspected starved brokers. With brokers favoured, the worst was still 8.2 s, and every
run had its new master after 2 s.

The cause was that the groups of a scouted loop stand at different steps past the saved one.

1. The group ahead sent its unsaved rows again as one block. A block is checked only whole, so nothing could be saved
   until all the others had caught up.
2. They caught up in lockstep, because scouts waited for a timed step of every group, and the one ahead took none.

Now the blocks start at one row and triple, and a group that is ahead needs no timing. The worst times became 2.8, 3.3
and 3.2 s.

## A leak that was none

Brokers grew from 44 to 50 MB in a run of 30 s, which looked like a leak. Over 11.8 million steps, replicas were level
at 49 MB from the first sample, and the master at 63 to 65 MB from the third minute on.

## A straggler that was probably none

With 300 units on the dying host, the benchmark first gave a median of 4.6 s and a worst time of 23 s. It starts the
heirs just before the kill, and it counted a run as recovered only once that listed a recovery or had finished. A group
that had moved to an heir in between lists none. Counting moves too, the worst time was 4.7 s, though on another
machine and seed.
