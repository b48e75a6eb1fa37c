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

## Cores in proportion to work

The targets give 256 cores in all. The example's own fleet was sized for other scouts: it gives `aeroclima` 40 cores, a fifth busy in `hard`, and `durasim` 10 for work that needs 25.
So we did as an operator would: we measured each party's CPU in one batch, and shared out the next one's cores in proportion. A full supplier's figure is too low, so that took two or three turns.
Suppliers fill 8-core machines from the nearest to the farthest, and a machine is as far away as its farthest. Measured round trips were 39 to 87 ms.

These are quarters: 100 runs on 64 cores of 11 machines, 12 of them the brokers'. Each row is one run, and every result equalled the reference. The code improved between rows, and two sets of machines
were used (A and B; the 1 ms model took 1.05 ms on A, and 1.1 to 1.4 on B).

| Batch; steps; seed | Commit; machines | Hosts' cores | Batch; median run | Steady steps a second | What held it back |
| --- | --- | --- | --- | --- | --- |
| `night`; 180,000; 7301 | `cc700f4`; A | 1 | 416; 350 s | 55,000 | `finwerk` was full, and [two 1 ms units shared a core](placement-and-moves.md#real-steps-count-at-the-usual-pace). |
| The same | `9dbc168`; B | 1 | 364; 283 s | 64,000 | `durasim`'s six cores were 91% busy from start to end. |
| `night`; 180,000; 7304 | `0907a6a`; B | up to 4 | 366; 282 s | 66,000 | One driver with a 50 µs pack. The other 99 had ended by 313 s. |
| `hard`; 30,000; 7302 | `78b96db`; A | 1 | 110; 97 s | 34,000 | `finwerk`, with 9 cores. |
| The same | The same | up to 4 | 90; 76 s | 43,000 | No one supplier. `finwerk` had 13. |
| `hard`; 60,000; 7303 | `523cf74`; A | up to 2 | 170; 147 s | 45,000 | The same |
| The same, with faults after 65 s | The same | up to 2 | 192; 171 s | 44,000, then 33,000 | `voltcell`, which had lost a quarter of its cores. |
| `production`; 30,000; 7302 | `78b96db`; B | 1 | 172; 129 s | 25,000 | On `hard`'s layout, the Python model filled `cellguard`. |
| `production`; 60,000; 7303 | `0907a6a`; A | up to 2 | 212; 185 s | 35,000 | No one supplier. Links were scaled to a quarter. |
| `costly`, 60 runs; 6,000; 5101 | `cc700f4`; B | up to 4 at `voltcell` | 153; 40 s | | Three 1 ms packs lost their scouts in the first crowd, for 90 s. |
| The same | `c69487d`; A | up to 4 | 81; 28 s | | One 1 ms pack. `572dd92` had taken 332 s. |

The faults took one broker machine of three, and two hosts of 39. The longest pause was 7.4 s, and the median run's 4.6, as half the runs had a unit on a dead host.
A layout with no idle cores has no slack for a loss: the batch then goes at the pace of the supplier that lost most.

Hosts of several cores help twice. The kernel evens out what placement cannot, and a scout waits less at the same load: `finwerk`'s lag fell from 80 to 25 ms, though it also had more cores.
Half a `hard` batch (200 runs, 126 cores, `522a36d`) made 90,000 steps a second, so the pace grew with the cores.

## The whole batches

We asked for 256 cores, and got 184 and later 240. The first rows keep the target's ratio of runs to cores. All are at `63b9106`, unless they say otherwise.

| Batch; runs; steps; seed | Cores | Batch; median run; slowest 1% | Steady steps a second | Checked |
| --- | --- | --- | --- | --- |
| `hard`; 288; 60,000; 552913 | 184 | 165; 128; 155 s | 155,000 | All equal |
| The same, with faults after 60 s | 184 | 191; 136; 166 s | 155,000, then 140,000 | All equal |
| `night`; 288; 180,000; 810427 | 184 | 340; 276; 309 s | 196,000 | None: more machines had come |
| `night`; 400; 180,000; 810428 | 240 | 339; 265; 310 s | 280,000 | All equal |
| `hard`; 400; 180,000; 552914 | 240 | 491; 398; 463 s | 200,000 | All equal |
| `costly`; 60; 6,000; 5101 | 62 | 160; 33; 122 s | | 54, all equal. Checks began too early, and shared its cores |
| The same at `80361f2` | 62 | 93; 34; 84 s | | All equal |

| Cores, of 240 | Brokers | `finwerk` | `voltcell` | `durasim` | `rotorwerk` | `aeroclima` | `driveline` | Eight others | The customer and vault |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The example's fleet, of 256 | 44 | 26 | 20 | 10 | 22 | 40 | 14 | 78 | 2 |
| `night` | 30 | 40 | 36 | 36 | 18 | 18 | 13 | 47 | 2 |
| `hard` | 38 | 53 | 22 | 4 | 24 | 13 | 19 | 65 | 2 |

**Batches now end with a few runs, and not with a full supplier.** Of the night's 400, 355 had ended by 291 s and 395 by 307. Three of the last four were drivers with a 50 µs pack. In a quarter night one such run
made only 550 to 800 steps a second even on idle hosts, with passes of 200 ms. So it must have a whole core from the start, and it gets an equal share. Scouts of unequal priority are untried.
`hard`'s last four all had a drive shaft, and made 32 steps a round trip for the median run's 40.

The faults took one of four broker machines (6 of their 30 cores) and five hosts, and 267 units were rebuilt in 5.1 s at the median and 6.3 at worst. Without one run the batch would have been 5% longer.
That run was slow before the faults: it had a failed window, went to plain relaxation in its first 20 s, and then kept half the usual window. We saw that only in samples of its status, and have not mended it.
`costly`'s last run at `63b9106` had also settled on plain relaxation, at 30 steps a second, which `80361f2` forbids for costly loops.

`production` has not been run at more than a quarter of its runs and a third of its length, nor `costly` at more than a thirtieth of its length.
