# What limits a night with Newton's method

One vehicle on an idle fleet became ten times as fast on `hard`. A batch did not. These are the first batches on separate machines
with whole-loop Newton, and what held each back. [Performance](../docs/performance.md#the-night-on-separate-machines) has the figures that count.

## The machines

We planned [the earlier layout](figures/separate-machines.md) of 207 machines and 256 cores, and could get 43 with 234. So hosts shared machines of up to
8 cores, each pinned to cores of its own. There were 181 hosts for 195, and nine broker machines for eleven, with three processes each for two.
`durasim` had 9 hosts for 10. The 1 ms model took 1.13 ms, where it had taken 0.93. The network's tunnels took about a core of each broker machine.
The last release was not run on these machines, so **no ratio to it here is like for like.**

## `hard`: suppliers' CPU

| | `572dd92`, a quarter | `b117e59`, a quarter | `6429055`, whole |
| --- | --- | --- | --- |
| Runs; steps; seed | 100; 12,000; 5101 | 100; 60,000; 7101 | 400; 60,000; 640921 |
| Cores; machines | 64; 50 | 64; 12 | 234; 43 |
| The batch; its median run; its slowest 1% | 270, 187, 256 s | 350, 289, 346 s | 371, 294, 347 s |
| Steady steps a second, for each run | 70 | 230 | 220 |
| Steps a round trip, at the median | 5.4 | 18.0 | 18.9 |
| Scout steps a step | 24.7 | 20.7 | 20.8 |
| Scouts' CPU, and their bytes, a step | 1.0 ms, 3.9 kB | 0.81 ms, 2.2 kB | 0.76 ms, 2.0 kB |
| Broker machines' CPU a step | 1.1 ms | 0.31 ms | 0.37 ms |
| The busiest supplier's machines, over the batch | 48% | 83% | 77% |

Every result equalled the reference. The old scouts waited for the network, and these wait for cores. A loop makes 39 steps a round trip alone and 19 in the batch.
At the peak the hosts of `finwerk` and `aquaflux` were 99% busy, while those of `aeroclima` averaged 22%. A step needs nearly as much scout CPU as before, so
Newton's gain ends when the busiest supplier is full. Eight minutes would need 375 steps a second from each run, and so about half the CPU a step there.

The slowest runs were not the largest. Most had an integer pedal sensor or a drive shaft, and made 15 to 21 steps a round trip.

Brokers are next. A process was 55 to 75% busy. By `py-spy`, the event loop and TLS took 21% of it, the disk's thread 14%, `_renew_echoes` 9%,
and `_round`, `Member.take` and socket writes 6% each. No one entry is worth a native module yet.

## `night`: one supplier's real steps

**The first try** (`c7ba83c`, seed 913377) was cancelled after 645 s, with 377 runs finished. We checked 369 of those, and all equalled the reference. The median run took 461 s.
Seven of the twenty 1 ms units had sat on one core from the start, and were at step 55,000 while another host was idle: a pace of about 30 minutes.
Nine others had moved, all before step 2,000. A move replays from step 0, so these seven were soon [too dear to move](placement-and-moves.md#long-replays).

Scouts took 12.7 CPU-hours, and the links carried 107 GB. Some thermal loops had windows of 6,000 steps and took 38 scout steps, while one of their scouts
[waited 1.5 s for a core](tuning-a-loop.md).

**The second try** (`177f414`, seed 270563) let such units move late, and made rounds wait for queued scouts. 376 runs had ended after 569 s, and then only the tail was left.
The twenty sat 6, 5, 4, 2, 2 and 1 to a host, and three hosts had none. While all nine were full, each of the twenty made about 95 steps a second. Late moves came, but the two
that we timed took 162 and 193 s, as a replay must outrun its unit. After 16 minutes twelve were left on four cores, beside idle ones.
The batch took 1,124 s, and all 400 results equalled the reference. They were checked during the tail, on other suppliers' machines.

Waiting for queued scouts cut a step's scout steps from 17.8 to 12.4 and scouts' CPU to 10.3 hours, but the median run took 511 s for 461, on another seed. So even without
its tail the night would take 9.5 minutes: `finwerk`'s hosts were full at the peak, and loops made 31 steps a round trip. Hungry groups have since been
[counted by their steps' cost](placement-and-moves.md#long-replays), which no night has tried.

## Wrong guesses

- We took the night's time to be that of its loops. Its floor is `durasim`'s real steps, which no scout shortens. Twenty runs have a downstream model that takes 203 s here, and
  forty one that takes up to 50 s: about 11 minutes of nine cores. Five minutes would need twice the cores at that supplier.
- We expected a quarter night of 60,000 steps to predict the whole. It did for `hard`, within 6%. We ran none of `night`.
- We expected brokers to be the limit, from a profile on one overloaded machine. Suppliers filled first.

## Not measured

There was no time for `hard` at full length, for a batch with faults, for `costly` or for `production`. For `costly` there is only the old figure to beat: `572dd92` took 332 s
for 60 runs of 6,000 steps (seed 5101) on 65 cores, 20 of them at the packs' supplier. Its median run took 114 s, and the 1 ms packs made the tail.
