# Where a night's time goes

The latest nights are [on a page of their own](nights-of-0.8.0.md).

## The questions

Each was written before its machines were started.

| Question | What one machine has said | The fewest cores that answer it |
| --- | --- | --- |
| 1. How long does the `exported` night take by each of its three fast ways: hosts 2 ms away, Convoy's solver, and a band? Which party is full, or what do they wait for? | 32 cores hold 50 of its runs, with one host a supplier and a few brokers. They cannot show 60 hosts and 45 brokers sharing frames, nor the last of 400 runs. | 256, as the targets name them |
| 2. Does a batch end sooner if hosts serve its hindmost runs first? | A model of the queues says 9 to 15%. It has no adaptive windows, no agents and no network, and four cores hold too few runs to queue. | 256, as fewer would leave most suppliers with hosts of one core |
| 3. Do 100,000 `campaign` runs finish in 15 minutes through a site's loss? Do 96 brokers with 1,000 hosts make 2,500 tiny runs a second, and four times what 12 do? | The cap on starts is lifted, and 96 brokers make 6,700 or more on a fake clock, where CPU is free. | 256, as the targets name them |
| 4. How long does the whole coupled night take, to its last run's end? Does `campaign` regain its pace with the two faults of 3 mended, and are its rows right? | Shorter batches overstate the tail, as ice comes in patches. | 256 each |
| 5. Does the whole coupled night end sooner once hosts serve its hindmost runs first, and no longer take a costly model's time for lag? | Short batches said no, but their tails were other runs. One machine holds too few runs for a whole night's queues. | 256, with the same seed and shares as 4 |
| 6. What does each row of the target come to with the last code, on a new seed? | It cannot hold them. Rows that take hours are timed by a few minutes' steady pace. | 256, and 128 for ten nights, as the targets name them |
| 7. At 0.8.0 (6365e0a0), which way of running the night is furthest from its limit, and what is full? Does a night survive a host's death every minute, a site's loss and a power cut of all brokers, with all 400 results right? | It holds an eighth of a night, shares frames far better than 44 brokers do, and cannot lose unsynced writes. | 256, as the targets name them |
| 8. Do the fixes of 5620 and 5627 hold in the cases that showed them: ten nights at once, and the exact night with near hosts? | Each cause was shown alone, in a loop or a simulator. One machine holds neither 5,000 copies for one agent with their brokers, nor 400 runs. | 256, as those cases had, for 20 minutes |

## The machines

Virtual AMD EPYC machines of 4 or 8 cores, set up by `convoy deploy`, 256 cores in all. Each host was pinned to at most 4 cores, which were shared out by a pilot of the same seed, 730112. A machine was as far away as its farthest supplier.
Three cores had the customer and every supplier's S3 vault. Brokers were in one site. `python -m bench meter` ran on each machine, and `bench timetable` made the tables. **Each figure is from one try, with no older release beside it.**

The network passes tunnels that use the same cores. Idle, a bare TCP echo took 4 ms in the median. Under the exact night's packets it took 8 to 10 ms, and 17 in one of ten.

## Every row of the target

With the last code or nearly, on new seeds, once each. The nights' shares of cores came from seed 730112, and those of `hard` from a first try of its own seed. Later sections are earlier measurements.

| Batch | Commit; seed | Measured | Floor | Target | Rows checked | What holds it back |
| --- | --- | --- | --- | --- | --- | --- |
| Coupled night, whole | f6c2f60e; 880413 | **21.2 min** | 2.2 for two passes; about 13 for the last run's 6,200 rounds at 0.13 s | 15 | 8 runs drawn beforehand, one on ice with the costly pack | All its CPU is about 14.5 minutes of 256 cores, and the last run shares them. |
| Convoy's solver, stopped after 880 s, with 66% saved | About 777b30c5; 880413 | 50,000 to 63,000 steps a second, which is about 22 min. **Its slowest run's pace gives 37** | | 15 | 6, as far as they came, with the two slowest | Icy runs make 10 to 15 steps a round, and at times 1. `durasim` was full, and most others half idle. |
| Exact, with no added delay, for 3 minutes | f6c2f60e; 880413 | 29,000 steps a second, which is 41 min. **About 70 for the slowest** | | 15 at 2 ms | 5, with the two slowest | The tunnels: a round trip took up to 19 ms. Hosts spent a quarter of their cores on models. |
| `hard`, whole; 61 cores for brokers | 0fbfd917; 880414 | **8.9 min**; 12.6 at 971ae537, also computed twice | 0.5 for its real steps | 4 | 8, with the two slowest | 14 passes of scouts, which are 2.8 minutes of all cores. Every party was busy. |
| `campaign` on 105 brokers, for 3 minutes; a site was cut off after about 100 s | f6c2f60e; 880416 | 30 to 37 runs a second, which is **45 to 55 min**. A report took **44 s** | | 15 min; 10 s | 6 | The pack, [as before](#a-campaign). It began with 2,600 runs under way, at half that pace. |
| Tiny runs; 90 brokers on 61 cores, and 112 hosts | f6c2f60e | **About 400 a second** | | 2,500 | 19 | Not traced. It is worse than [the 750 before](#tiny-runs), which had another layout, so we cannot rule out the code. 1,000 hosts were not tried. |
| Ten exact nights on 128 cores: 4,000 runs of 18,000 steps, for 5 minutes | f6c2f60e; 880415 | 4,900 steps a second, which is **41 hours** | 3.75 hours | 10 | None | See below. |

**Ten nights met two limits.** Hosts let in only 660 runs at once. A place is sized for 100 steps a second, where these take 8, but we did not trace which rule bound ([bug 4900](bugs/4900-slow-runs-kept-places-sized-for-fast-ones.md), since fixed).
And a step took about 17 ms of CPU, against 2.8 on [one machine](figures/closing-timings-0.7.0.md) with one host a supplier. With 21 brokers and 56 hosts, we suspect that few steps share a frame. A try with 7 brokers and larger hosts should come next.

A night with a host lost every minute was not run.

### The last coupled night

It has [the hindmost runs first](laggards-first.md), [the mended lag](one-scheduler.md#a-costly-model-was-taken-for-a-lagging-host) and [fewer passes](within-pace.md). Its seed and shares differ from the night below, so not all of the 5.4 minutes is the code's. It made 7.1 passes, and moved 2,395 units.

| Seconds from submitting | Half | 90% | The last |
| --- | --- | --- | --- |
| Runs have their places | 18 | 22 | 24 |
| Have saved row 0 | 21 | 24 | 27 |
| Have saved half | 471 | 615 | 888 |
| Have computed every step | 867 | 1064 | 1271 |
| Have ended | 866 | 1063 | 1271 |
| Hosts have finished | 1094 | 1149 | 1216 |
| Brokers have finished | 1205 | 1224 | 1249 |

Up to 90%, at 68,000 steps a second:

| Party | Cores; nodes | Computing | Kernel | Interrupts | Disk | Stolen | Idle | Main; workers, us a step | Event loops: mean; busiest; queued | Round trip; late; lag, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 253; 110 | 62% | 12% | 1% | 0% | 1% | 22% | 554; 2005 | 30%; 0%; 12% |  |
| voltcell | 49; 13 | 78% | 6% | 1% | 0% | 0% | 14% | 25; 565 | 9%; 13%; 4% | 69.6; 11.4; 38.8 |
| brokers | 45; 44 | 49% | 18% | 4% | 0% | 2% | 26% | 352; 6 | 51%; 58%; 18% |  |
| driveline | 32; 9 | 72% | 9% | 1% | 0% | 0% | 17% | 25; 336 | 17%; 21%; 7% | 45.6; 11.8; 30.7 |
| roadform | 29; 8 | 74% | 8% | 1% | 0% | 1% | 16% | 18; 315 | 13%; 16%; 5% | 34.5; 11.4; 62.7 |
| aquaflux | 23; 6 | 64% | 15% | 1% | 0% | 0% | 19% | 30; 221 | 23%; 25%; 10% | 68.5; 12.4; 35.6 |
| durasim | 15; 4 | 68% | 12% | 1% | 0% | 0% | 19% | 14; 149 | 20%; 23%; 8% | 85.5; 11.6; 34.5 |
| ampwise | 11; 3 | 45% | 17% | 1% | 0% | 8% | 28% | 14; 79 | 24%; 26%; 11% | 60.9; 13.9; 27.7 |
| thermaplate | 7; 3 | 46% | 14% | 2% | 0% | 0% | 37% | 10; 46 | 19%; 25%; 7% | 41.5; 11.5; 6.3 |
| finwerk | 7; 3 | 47% | 13% | 1% | 0% | 0% | 38% | 8; 47 | 15%; 19%; 6% | 52.1; 11.0; 4.4 |
| rotorwerk | 7; 3 | 49% | 17% | 2% | 0% | 0% | 32% | 12; 48 | 24%; 33%; 8% | 60.1; 12.0; 7.4 |
| coldloop | 7; 3 | 57% | 17% | 1% | 0% | 0% | 24% | 12; 56 | 24%; 27%; 10% | 83.8; 12.3; 17.6 |
| pilotlab | 6; 2 | 53% | 14% | 1% | 0% | 0% | 31% | 9; 45 | 27%; 28%; 8% | 35.6; 11.5; 5.3 |
| cellguard | 5; 3 | 39% | 14% | 2% | 0% | 0% | 44% | 7; 27 | 15%; 18%; 6% | 58.5; 10.9; 2.7 |
| aeroclima | 5; 3 | 43% | 17% | 2% | 0% | 1% | 37% | 10; 29 | 19%; 24%; 8% | 79.2; 11.5; 4.7 |
| cabinetics | 5; 3 | 51% | 18% | 2% | 0% | 0% | 28% | 9; 36 | 18%; 22%; 8% | 89.2; 11.4; 8.3 |

The last four runs were on ice with the costly pack, at 25 to 34 steps a round.

## The coupled night

400 `exported` vehicles of 180,000 steps, with `within = 1e-5` and `within_change = 0.1`, at 25 to 80 ms, computed twice. This is 0201c606 with the drawn order, and the two changes under [a campaign](#a-campaign). Sixteen runs were compared with the reference, five of them on ice with the costly pack, and all were equal.

**It took 26.6 minutes. The limit is about 17, and the target 15.**

| Limit | Minutes | How we counted |
| --- | --- | --- |
| Two passes of the models, over all cores | 2.1 | 9.1 hours of real steps. That includes moved units' replays, so the true floor is a little lower. |
| All the CPU that it used, over all cores | 14.8 | 63 hours, of which 30 were scouts' passes. |
| The slowest run on idle hosts | About 17 | The last run to reach its middle did so at 1,068 s, and the batch ended 523 s later, on nearly idle hosts. We doubled that. |

| Seconds from submitting | Half | 90% | The last |
| --- | --- | --- | --- |
| Runs have their places | 23 | 29 | 32 |
| Have saved row 0 | 29 | 34 | 34 |
| Have saved half | 491 | 845 | 1068 |
| Have computed every step | 879 | 1224 | 1593 |
| Have ended | 878 | 1219 | 1591 |
| Hosts have finished | 1358 | 1453 | 1498 |
| Brokers have finished | 1513 | 1526 | 1552 |

So the long tail is 372 s. Up to 90%, the cores did this. The network's CPU is in *kernel* and *interrupts*, and the tunnels took 9 cores. Another 6.6 cores were charged to the machines' first process, probably for ended scouts that it reaped. So the workers' column may be 5% too low. *Lag* is how long work waited for a core.

| Party | Cores; nodes | Computing | Kernel | Interrupts | Disk | Stolen | Idle | Main; workers, us a step | Event loops: mean; busiest; queued | Round trip; late; lag, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 253; 112 | 58% | 11% | 1% | 0% | 1% | 28% | 636; 2063 | 30%; ; 14% |  |
| voltcell | 58; 16 | 57% | 4% | 1% | 0% | 0% | 37% | 24; 560 | 7%; 10%; 2% | 66.8; 8.3; 18.0 |
| brokers | 45; 44 | 50% | 18% | 4% | 0% | 4% | 24% | 417; 6 | 53%; 60%; 19% |  |
| driveline | 32; 8 | 72% | 9% | 1% | 0% | 1% | 16% | 27; 389 | 17%; 18%; 16% | 44.5; 9.8; 45.1 |
| roadform | 27; 8 | 64% | 8% | 1% | 0% | 0% | 26% | 18; 292 | 11%; 14%; 7% | 32.6; 8.8; 28.3 |
| aquaflux | 21; 6 | 63% | 14% | 1% | 0% | 1% | 21% | 31; 225 | 20%; 24%; 21% | 66.5; 12.4; 43.5 |
| durasim | 14; 4 | 67% | 12% | 1% | 0% | 1% | 19% | 15; 158 | 19%; 25%; 18% | 85.5; 10.5; 44.0 |
| ampwise | 8; 3 | 51% | 16% | 1% | 0% | 2% | 29% | 13; 70 | 19%; 23%; 19% | 62.3; 13.4; 31.7 |
| thermaplate | 7; 3 | 48% | 14% | 1% | 0% | 0% | 36% | 12; 55 | 20%; 26%; 12% | 39.9; 11.7; 16.0 |
| finwerk | 7; 3 | 45% | 11% | 1% | 0% | 0% | 42% | 11; 50 | 20%; 24%; 7% | 53.0; 8.6; 4.2 |
| coldloop | 7; 3 | 50% | 15% | 1% | 0% | 1% | 32% | 10; 58 | 18%; 23%; 13% | 82.3; 9.8; 9.8 |
| pilotlab | 6; 2 | 47% | 14% | 1% | 0% | 2% | 36% | 10; 46 | 27%; 27%; 10% | 34.1; 9.6; 4.7 |
| rotorwerk | 6; 3 | 51% | 19% | 1% | 0% | 3% | 24% | 13; 49 | 24%; 26%; 17% | 60.3; 12.0; 16.7 |
| cellguard | 5; 3 | 45% | 19% | 2% | 0% | 3% | 30% | 13; 35 | 23%; 30%; 13% | 58.1; 12.0; 12.3 |
| aeroclima | 5; 3 | 43% | 16% | 2% | 0% | 1% | 37% | 12; 34 | 20%; 24%; 9% | 79.1; 9.6; 5.2 |
| cabinetics | 5; 3 | 46% | 18% | 2% | 0% | 3% | 30% | 10; 37 | 18%; 24%; 12% | 89.4; 10.1; 8.5 |

- **For 13 minutes the machines were busy,** at 75,000 steps a second. `driveline` was 95% full, and its work waited 66 ms. Brokers were 81% full. `voltcell` idled for a third of the time, as its costly runs were held up elsewhere.
- **Disks were never waited for.** They wrote 475 GB. The machines sent 303 GB, of which 75 were scouts' guesses and answers.
- **The last eight runs were all on ice, with the costly pack.** They had more work, and no fault or slow machine. On average, dry runs ended after 781 s, dry ones with that pack after 995, icy ones after 1,148, and those with both after 1,391.
  Ice makes 30 steps a round, where a dry road makes 90. Every round waits in the same queues, so the runs that needed most rounds lost most.
- 2,733 units moved with no fault, 36 of them in the last run. Rows are saved a span at a time, so the median run's longest pause was 60 s, and the longest 157.

**What stood in the way.** First, the order of service: the icy runs took twice as long for their first half as for their second. We hoped for 8 minutes from [serving them first](laggards-first.md), and got 1.3.
Below 17, an icy run needs more steps a round, and all need fewer than 7.5 passes.

## The other two ways

These were cut short, so they have no tail. The first and third are 91750767, and the second has the drawn order.

| | Steps a second | The night at that pace | CPU a step: brokers; agents; workers, ms | Idle | What held it back |
| --- | --- | --- | --- | --- | --- |
| Exact, with no added delay | 20,900, and the same with other shares of cores | 58 min | 1.2; 1.5 to 1.7; 1.8 | 44 to 48% | Packets. With 8 runs a broker, a frame had two or three steps, and a round trip took 20 ms. |
| Convoy's solver, 20,000 steps, to their end | 48,000 until 90% | 25 min, and 33 for its slowest run | 0.55; 0.34; 2.1 | 33% | Hosts were 75 to 88% full. Then three icy runs, at 10 to 12 steps a round. |
| The same, with cores shared out by guess | 48,100 | 25 min | 0.6; 0.3; 1.9 | 35% | Two full suppliers. |

Twelve runs of the first were compared with the reference, and eight of the third. All were equal. [Waves](convoys.md) came after the first, and have not run on separate machines. These machines cannot show hosts 2 ms away.

## A campaign

100,000 runs of 2,000 steps, on 63 brokers in three sites, with hosts 25 to 60 ms away. Each try was stopped after two to four minutes. **31 runs a second would take 54 minutes, for a target of 15.** Computed once, on other machines, 0.6.0 made 66.

| Try | Runs a second | Under way | Loops that had given up scouts | What we saw |
| --- | --- | --- | --- | --- |
| As it was | 20 to 25 finished; about 27 by their steps | 2,800, and growing | 59% | We had repriced a plain exchange at 40 µs, as in a convoy. Here it takes about 250. So scouts seemed dear, and runs crawled in lockstep. |
| Scouts are never given up | 31, and 28 once a site was cut off | 700 | None | 4 of the pack's 24 hosts idled, [having been found slow](one-scheduler.md#sound-hosts-that-were-found-slow). |
| **0.6.0's price, and that fault mended** | 31 | 750 to 1,000 | 39% | All the pack's hosts were in use. The 12 slowest runs and 28 others equalled the reference. |

Only the last try's rows were checked. **The pack is the limit.** On these machines its two real passes take 1.2 s a run, and its scouts as much again, on 93 cores. Real passes alone would fill 133 cores at the target's pace.

A report of the paused batch had not come after 80 s ([bug 4470](bugs/4470-a-report-of-runs-that-wait.md), since fixed). The brokers judged each of the 94,000 runs that had no row, 16 to a request.

## Tiny runs

96 brokers and 84 hosts, 60 ms apart, finished **750 runs a second** (target 2,500; 0.6.0 made 700, computed once). The median run took 0.4 s and the slowest 1.0 s. All 23 that were compared were right.

A run took 68 ms of the brokers' CPU and 96 of the hosts', which start four processes for it. So these cores could do about 1,300 at most. Both were about 60% busy, with 800 runs under way. We suspected the hosts' 8 starts a core, but [they are not the cap](tiny-runs.md#eight-starts-a-core-are-not-the-cap).
An agent spent 18% on its audit log, 14% on reviewing its queue, and 10% on removing folders. [A fifth of its CPU](tiny-runs.md#what-a-run-costs-in-cpu) has since been saved. We did not run 12 brokers or 1,000 hosts.

## Wrong guesses

- From a simulated network we had expected 9 to 13 minutes with Convoy's solver. That left out queues, second copies' share of cold cores, and the slowest of 100 icy runs.
- We expected 2,500 tiny runs a second to fill half the brokers, from three brokers at 14 to 21 ms a run. Among 96, no two messages share a frame.
- We forgot the disks. The night reserves 154 GB, and the first two tries were refused.
