# 0.6.0 at full size, on separate machines

## The questions

Each was written before its machines were started.

| Question | What one machine has said | The fewest cores that answer it |
| --- | --- | --- |
| 0. Do the scripts work there, and what does each party's CPU come to in a pilot? | They work on loopback. A fleet's CPU includes its relay, and no real network. | 36: two for each supplier and site |
| 1. Does `hard` finish in 5 minutes, and what limits it? What do a lost site, 5% of the hosts, and 0.5% loss with jitter cost its slowest run? | 0.4.0 took 8.2 minutes on 240 cores, computing once. Small nights now take about the CPU of 0.5.0. Under 40 runs, a lost site pauses runs for 2.8 s at most. | 256, as the target names them |
| 2. Does `campaign` keep a pace of 100,000 runs in 30 minutes, through the loss of a site? | 100,000 tiny runs are accepted, and cost the brokers the same however many wait. A few hundred `campaign` runs fill a machine. | 256, as the target names them |
| 3. Do 400 tuned `exported` vehicles finish in 20 minutes? | Three made 22 to 26 steps a round trip, and 1.1 to 1.3 wired exactly. No batch has run. | 256, after a pilot on 36 |
| 4. Do 96 brokers hold 1,000 hosts, idle under 0.15 cores, and finish 6.5 times the runs of 12? | 30 brokers, of which one had the hosts, used up to 0.077 cores. 48 never finished their handshakes. | 96 for brokers, and about 128 for the hosts' memory |
| 5. The first try at 4 never settled. Does it once a host weighs like words of all brokers only once, and hosts start over a minute? | Nothing more: the fault needs that many links. | The same 212 |
| 6. The check of 2 ran out of time. Are a campaign's rows right through the loss of a site, and which request was slow? | Rows were right when brokers were killed. | 34 |
| 7. It did not. With 56 hosts, what does one of 96 idle brokers cost, and how do runs a second grow from 12? | The directory admits all runs, and nobody has measured its limit. | The same 212 |
| 8. Every broker proposes every new host's terms. Do 96 hold 1,008 hosts once they share that work? | In a simulated cluster of three, it cuts 256 entries for 60 hosts to under 90. | The same 212 |
| 9. With cores [shared out by the new rule](../sharing-out-cores.md), and fewer moves, how long does `exported` take to its last run's end, and are all its rows right? | A pilot's step takes 2.1 ms of CPU: 10 minutes of 256 such cores. It shows neither the slowest run nor weak machines. | 256, and 112 for the references |
| 10. How long do `hard` and `night` take now? | Their pilots' steps take 0.83 and 0.64 ms: 3.9 and 3.0 minutes. | 256 each |
| 11. Does `campaign` keep its pace over all four studies, through the loss of a site, with its rows right? | Starts and scouts have changed. Three cores hold too few runs to show waves. | 256 |
| 12. Do 96 brokers scale better, now that a run troubles only a few of them? | Counts in a simulated cluster no longer grow with the brokers. | The same 212 |
| 13. Does `night` end within 5 minutes once [bug 1831](../bugs/1831-a-late-move-costs-a-second-computation.md) is fixed? | Nothing: one machine has no unlike hosts. | The same 256 |

The sections from here on are of builds in development. [The last](#the-release) has the release's figures.

## The machines

Virtual, AMD EPYC, of 2 to 8 cores. Brokers were in three sites, 20 ms apart. Each supplier's delay was the example's, rounded up to 20 ms, and a shared machine took its farthest supplier's.
Hosts were pinned to up to 4 cores. `hard` and `exported` had one S3 vault. Every batch was cold, and **each figure is from one try.**

Two things make these machines slower than their cores suggest. The network's tunnels took 7% of all CPU. And other tenants took 15 to 20 of the 256 cores, unevenly: in `hard`, two machines
lost half of theirs throughout. A loop goes at the pace of its slowest host, so that costs more than its share. No earlier release ran on them, so no ratio to one is like for like.

**Cores were shared out once,** in proportion to each party's CPU in a pilot with another seed. For `hard` that was 40 runs of 20,000 steps on 36 cores. For `exported` it was 40 of 3,000 steps, less the idle load by eye.
For `campaign` it was [a fleet on one machine](../cost-of-a-campaign.md).

| Cores | Brokers | `finwerk` | `rotorwerk` | `voltcell` | `driveline` | `aquaflux` | `roadform` | Others | Customer and vault |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hard` | 54, for 45 | 35 | 25 | 20 | 20 | 17 | 6 | 77 | 2 |
| `exported` | 60, for 45 | 9 | 8 | 20 | 41 | 19 | 28 | 67 | 4 |
| `campaign` | 72, for 63 | 2 | 17 | 92 | 24 | 2 | 5 | 34 | 8 |

## `hard`

`971ae537`, seed 918273, at 45 to 87 ms. That is before most of [the work on CPU](../cpu-and-bytes.md), and every model was computed twice. The second batch had all three faults, in turn.

| | No fault | Three faults |
| --- | --- | --- |
| The batch; the median run; the slowest 1% | 754; 627; 723 s | 878; 659; 780 s |
| The longest pause; the median run's | 3.9; 1.4 s | 8.3; 4.1 s |
| Units moved; rebuilt | 3,029; 0 | 3,710; 438, of which 434 from images |
| Equal to the reference | All 400 | All 197 that were checked: 129 with rebuilt units, the two slowest, and the one with that pause |

| Fault | Steps a second, from about 135,000 | Else |
| --- | --- | --- |
| A site is cut off, from 130 to 220 s | 117,000 for 30 s, and 108,000 for 30 s on its return | A new client's batch was accepted in 0.8 to 3.2 s, 23 times, and finished. All 400 earlier runs had their status, 100 gave their last rows, and 3 were compared whole. |
| 3 of 61 hosts, drawn by lot, are killed at 310 s | 85,000 for 45 s. It had just dipped to 91,000 with no fault | Units were rebuilt in 4.7 s, and 8.2 at worst. |
| 0.5% loss each way and 10 ms of jitter on hosts' links, from 420 to 500 s | 93,000 | |

The two slowest runs then had two rebuilt units each. Their mean windows were half as long as without faults, and we do not know why.

**CPU is the limit.** A step took 1.41 ms in all: 0.67 in scouts, 0.13 in real steps, 0.24 in brokers, 0.12 in agents, 0.10 in tunnels. That is 6.6 minutes of 256 full cores, and the aim needs about 0.8 ms.
At the peak `finwerk` was 86% busy and the mean 68%. It had been nearly full in the pilot too, and there its share was a quarter too low.
A broker's profile is flat: the event loop 10%, packing and unpacking 10%, `_round` 8%, writes 5%. Two thirds of an agent's is the event loop and writes.

**The last run started after 59 s,** beside idle hosts. A start counted against its host's limit all through the round trips of the initial values. That is mended: `exported`'s runs all started within 13 s of the first.
The thousands of moves are not explained. Machines whose speed keeps changing may cause them.

## `exported`

`deaaa91c`, seed 918275, at 32 to 89 ms. All eight families had one table of 65 or so resolutions and steps, made by hand from a rule, and not by `convoy tune`.
**Its error** was measured in a plain loop, on 12 other dry runs at full length. Ten kept every output within 1%, and all kept their figures within 0.05%. In two, the heat pump moved by 1.6 and 6.6%, where last bits alone move it by 1.2 and 3%.
A quarter of the runs are on ice, where last bits alone move outputs by up to 19%.

| | Tuned, 180,000 steps | Wired exactly, for 70 s |
| --- | --- | --- |
| Time | The median run 1,386 s, and 399 by 1,722 s. We cancelled the last at 1,800 s, at step 160,633 | |
| Extrapolated for all 400 | 32 minutes | 5.5 hours |
| Steps a second | 60,000, and later 50,000 | 3,600, after the first 30 s |
| The median run's steps a round trip; scout steps a step | 13; 8.8 | 1.3; 79 |
| Suppliers' CPU: real steps; scouts | 4.0; 31.6 h | |
| Checked, and equal to the reference | Only 3, with the slowest. One reference takes 8 minutes of CPU there | 10, as far as they had come |

**Scouts' CPU is the limit, and then ice.** A step took about 2.9 ms in all, of which 1.6 in scouts: 14 minutes of 256 full cores. `aquaflux` was 89% busy, and the mean 60%.
The pilot had covered only each drive's first 30 s, and gave it two thirds of its due. The 15 runs that lagged most were all on ice, and the last made 25 to 330 steps a second on idle machines, as in bug 1440.
With no fault, 6,478 units moved, and one run saved nothing for 11.9 s. We do not know why.

## `campaign`

`eb905477`, seed 918274, at 31 to 92 ms, with no shared vault. All 100,000 were accepted in 21 s, and `status` took 0.4 to 2.8 s. One site was cut off after 342 s, for good. We stopped at 562 s, when 9,599 had finished.
All were of the first study, which has the fewest units, so six suppliers' 20 cores had nothing to do.

**The pace was 20 runs' worth of steps a second,** for an aim of 56. Extrapolated, the batch takes 83 minutes or more. It swung from 13 to 35, and was no lower without the site.
No run failed, one showed `stalled` in one answer, and no `saved_step` fell in looks 10 s apart. Small batches were accepted in 1.0 to 3.1 s throughout.

- **Exchanges are the limit.** Loops gave up their scouts, after 0.54 s of CPU in them. Then 5,200 runs made 7.5 steps a second each. `cellguard` and `rotorwerk` were 77% busy, at about 0.3 ms an exchange, and brokers took 1.1 ms a step.
  A run took 7 s of CPU in all, where the aim allows 4.6.
- **The rule for giving up looks at the wrong host.** Any crowded host sets it off, though the scouts' CPU was at `voltcell`, which had cores to spare.
- **Starts come in waves** ([1480](../bugs/1480-a-campaign-starts-in-waves.md)).

**That batch's rows were not checked.** We gave the check 110 s, it did not end, and we had given the machines back before we read that. So 80,000 runs were submitted on 34 cores, at `deaaa91c`, and a site was cut off after 80 s.
With it still gone, every status took 5.7 s, and `report` 18.5 s. Each case was there once, and 113 of the 556 finished runs equalled the reference: the slowest, and some that were under way at the cut.
Which request was slow in the large batch is not known.

## 96 brokers

Twelve machines had 8 brokers each, or one, each pinned to a core. Fourteen suppliers had 8 cores each, 60 ms away, as 56 hosts or as 1,008. The runs have 2 units and 10 steps, and 100,000 were submitted.
The pace is that of about 30 s. Every 600th run can be checked, and the 7 to 22 that were equalled the reference. This is `deaaa91c`; the first and last rows also had the two changes below.

| Brokers; hosts | An idle broker's cores: median, most | Runs a second | Brokers' CPU a run | The largest broker |
| --- | --- | --- | --- | --- |
| 12; 56 | | 400 | 25 ms | |
| 96; 56 | 0.11, 0.19 | 750 | 84 ms | 198 MB |
| 12; 1,008 | Not yet at rest | 139 | 66 ms | 254 MB |
| 96; 1,008 | 0.14, 0.20 | 480 | 140 ms | 521 MB |

So eight times the brokers give **1.9 or 3.5 times** the runs, for an aim of 6.5. The 3.5 is flattered, as those 12 may still have been recording their hosts.
We had expected the directory's master to be the limit. Admission took a quarter of its time, nearly all in `Placer._choose`, but every broker was 55 to 87% busy.
The likely cause: with 95 peers, few messages share a frame, and each frame brings its claims. Reading, posting and writing frames, and claims, were a third of the profile.

**At first 96 brokers and 1,008 new hosts never settled.** After two minutes under 400 hosts were connected, half the brokers were `starting`, and one held 1.9 GB.

| Try | Outcome |
| --- | --- |
| All start at once | Hosts, with a ninth of a core each, spent 54% of it on weighing 96 brokers' lists of closings. Their handshakes timed out and were begun again. |
| A host weighs equal lists once, and hosts start over a minute | No better. It was a wrong guess, as the lists were not equal: the brokers lagged behind the directory. |
| **Each broker takes hosts' terms in its own order, and skips those that are saved meanwhile** | All were up after 2 minutes, and at rest after 2.5. Before, each of 96 brokers proposed every entry of a stale list, and each entry went to all 96. |

The last was not tried without the second, nor with all hosts starting at once. About half the links were still lost once on the way.

## The release

These answer questions 9 to 13, at `49b32670`, cold, once each. Cores were [shared out by the rule](../sharing-out-cores.md). `exported` had [two tables by `convoy tune`](../tuning.md#what-it-wrote-for-unseen-families) for its eight families.
Neither is confirmed, and the icy one is outside 1%. Its `voltcell` got about 30% more cores than the rule gave. `campaign`'s shares came from a fleet on one machine.
Delays were 25 to 90 ms, and no longer rounded up, so not all the gain is the code's. `finwerk` was over 90% busy in `hard` and `night`.

| 400 runs of 180,000 steps | `exported`, tuned | `hard` | `night`, with [1831](../bugs/1831-a-late-move-costs-a-second-computation.md) fixed |
| --- | --- | --- | --- |
| The batch; the median run; the slowest 1%, s | 1,219; 960; 1,136 | 374; 329; 362 | 298; 226; 279 |
| The batch over the pilots' CPU on 256 full cores | 2.1 | 1.6 | 1.7 |
| The longest pause, s | 5.6 | 2.5 | 3.9 |
| Steps a round trip; scout steps a step | 18; 5.2 | 49; 14 | 72; 8.8 |
| Suppliers' CPU in real steps; in scouts, h | 3.6; 17.0 | 1.1; 9.4 | 2.9; 7.0 |
| Units moved | 1,594 | 741 | 523 |
| Checked, and equal to the reference | 400 | 400 | 380 |

`exported` was 98% saved after 1,000 s, and icy runs then ended it. Its submission took 23 s, mostly in reading tables. Wired exactly, it made 4,600 steps a second after its first 30 s, which comes to 4.4 hours.
Before the fix, on another seed, `night` took 440 s.
The table's `night` has 20 runs with a 1 ms model, which [were not checked](../bugs/2001-twenty-runs-of-the-full-night-were-not-checked.md).

**`campaign`** was accepted in 21 s, and kept about 66 runs a second through the loss of a site. After 1,533 s all but 120 of the 100,000 had finished, and after 1,627 s all, each once. Its studies were shuffled.
The median run took 11 s, and the longest 148. All 120 that were checked equalled the reference, with the 40 slowest and 40 that were under way at the loss. `report` took 38 s.

| Tiny runs a second; 20 to 23 of each batch were checked, and right | 56 hosts | 1,008 hosts |
| --- | --- | --- |
| 12 brokers | 600 | 570 |
| 96 brokers | 700 | 590 |

Twelve brokers have become much faster, and 96 hardly. With 56 hosts, the 96 and their hosts were 45% busy, with about 650 runs under way. So something seems to cap the runs in flight, and we have not found what.
An idle one of those took 0.09 cores, and at most 0.11. With 1,008 hosts it took 0.10, and at most 0.145.
Those hosts were 84% busy under load, and so probably the limit. They took 161 s to connect, and one broker reached 1.4 GB.
