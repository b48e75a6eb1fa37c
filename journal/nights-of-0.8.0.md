# Where the nights of 0.8.0 spend their time

It answers question 7 of [the earlier page](where-the-time-goes.md#the-questions).

## The machines

38 virtual AMD EPYC machines with 256 cores: 11 of 4 cores for 44 brokers in three sites, 26 of 8 for 63 to 67 hosts, and one of 4 for the customer and an S3 vault. Hosts were 25 to 80 ms from the brokers, and pinned to at most 4 cores.
Cores were shared out by earlier nights, and not for these seeds (420917 to 420919). The network's tunnels took 11 to 15 cores. `python -m bench deployed`, `meter` and `timetable` made the tables. **Each figure is from one try.**

## Before

At 6365e0a0. The limit is the larger of two: the CPU of all real steps, computed twice, over 256 cores; and for lockstep, a round trip of the slowest loop for each step. A steady pace of 3 to 5 minutes stands for a night that is not marked *whole*.

| Way | By all runs' pace | By its slowest run's | Limit | Over the limit | What was full |
| --- | --- | --- | --- | --- | --- |
| Convoy's solver | 31 min | 63 min | 2.4 min | 13 to 26 times | `durasim`, and brokers at 83% |
| `hard`, whole | | 12.7 min | 0.55 min | 23 times | Brokers, at 90% |
| Coupled | 18 min | Over an hour, but icy patches end | 2.3 min | 8 times or more | Four suppliers, at 88 to 92% |
| Exact, default settings | 4.3 hours | 5.1 hours | 3.75 hours | 1.1 to 1.4 times | Nothing. It waits for the network |

We did not repeat the night with near hosts before the changes: [its 70 minutes](where-the-time-goes.md#every-row-of-the-target) are 12 times its limit.
So the solver and `hard` were worst, and `hard` needs no setting. Both spend their CPU on scouts' rounds.

`hard`, of which all 400 results equalled the reference:

| Seconds from submitting | Half | 90% | The last |
| --- | --- | --- | --- |
| Runs have their places | 11 | 16 | 19 |
| Have saved row 0 | 16 | 21 | 21 |
| Have saved half | 336 | 392 | 547 |
| Have computed every step | 652 | 691 | 762 |
| Have ended | 646 | 686 | 761 |
| Hosts have finished | 688 | 709 | 717 |
| Brokers have finished | 718 | 728 | 748 |

The long tail is 75 s. The last runs had the costliest radiator, at the fullest supplier, and no fault. Up to 90%, or over the steady minutes, the cores did this. Sending is in *kernel*, and no core waited for a disk.

| Way; party | Computing | Kernel | Stolen | Idle | Main processes; workers, µs a step | Steps a round trip; passes | Units moved |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `hard`; all | 43% | 14% | 4% | 39% | 386; 775 | 27; 13.0 | 1,717 |
| Its brokers | 58% | 25% | 6% | 10% | 258 | | |
| Solver; all | 54% | 14% | 4% | 28% | 971; 2,850 | 9.6; 7.7 | 1,004 |
| Its brokers | 55% | 24% | 3% | 17% | 647 | | |
| Coupled; all | 67% | 14% | 2% | 16% | 561; 2,174 | 15; 7.5 | 1,515 |
| Its brokers | 51% | 23% | 5% | 21% | 350 | | |
| Exact; all | 17% | 14% | 4% | 65% | 6,596; 4,226 | 1.1 | 220 |
| Its brokers | 38% | 29% | 4% | 28% | 3,904 | | |

- In `hard`, idle hosts waited for brokers, whose queues added 20 ms. By `perf`, 40% of a broker's busy time was Python, with no hot spot, 19% our native code and 30% the kernel and tunnels.
- The slowest solver and coupled runs were on ice with the costly pack, at 11 to 18 steps a round. The slowest exact runs had their masters on one machine, whose brokers needed a fifth more CPU for the same work.
- The customer's command takes 15 to 25 s to read 400 exported scenarios, half of it for their tables. It has no hot spot, and we left it.

Only the rows of `hard` were checked. The other three were cancelled after their minutes.

## After

The same machines and shares. **Only the exact night with far hosts is within twice its limit, as before.** Between tries, other tenants took up to 57% of one supplier's cores, so only a change of a third means anything here. The pages of the changes have their alternating timings.

| Way | Before | After | Rows checked | The changes |
| --- | --- | --- | --- | --- |
| `hard`, whole | 762 s | 694 s, at 2504b9ef | 400; 30 | [Cheaper rounds](cost-of-a-round.md) |
| Its brokers; agents; workers, µs a step | 242; 120; 749 | 225; 100; 726 | | |
| Its runs' ends: half; 90%; the last, s | 646; 686; 761 | 606; 653; 689 | | |
| Solver, steps a second | 39,000 | 39,000 | None | 50,000 with [a method that was wrong](bugs/5621-a-quicker-solver-was-silently-wrong.md) |
| Coupled, steps a second, in turn | 67,000; 61,000 | 50,000; 72,000 | None | None for it. In the worst try, a third of `coldloop`'s cores were stolen |
| Ten exact nights, steps a second | 4,900, on 128 other cores at f6c2f60e | 25,000, and then 8,500, at c69321c9 | None | [Many links](many-links.md) |
| Exact, with no added delay | 29,000, on other machines at f6c2f60e | **6,500**, at c4ab3e12 | 3,000 rows of 2 runs | [Bug 5627](bugs/5627-scouts-are-tried-on-near-hosts-for-too-long.md) |
| `campaign`, runs a second | 30 to 37, likewise | 42, at 5787dcc2 | 12 | None for it |

On a quiet machine, 400 exact runs on 16 cores started in 54 to 57 s, against 99 and 103 s at 6365e0a0. That commit's turns met our time limit before they gave a pace. Five small batches took the same time as before, within their spread.

## At the limits

| Test | Result |
| --- | --- |
| The whole `hard` night at 6365e0a0. Each minute a host was killed, to return empty after 50 s: 13 in all. One site was cut off for 60 s | 780 s against 762, which is 2% longer. All 400 results were right. 1,814 units were rebuilt, in 4.3 s at the median and 12.5 at worst. The longest pause in saving was 21 s, against 20 with no fault. |
| A third of that night at c4ab3e12, with 5 such hosts and a site | All 400 were right. After the site's loss, 99% saved again within 6.8 s, and the last in 15. After four hosts under full load, 99% did within 6.8, 13.2, 10.2 and 10.2 s. Looks were 1.9 s apart, and with no fault they showed 3 to 6 s. |
| A quarter of that night at 6365e0a0. All 44 brokers lost power and their witnesses at 113,000 steps a second | We froze all workers before restarting the brokers, so that nothing could be computed again. Statuses had shown 4,965,391 steps, and 5,069,897 were there, with no run short of a row. Brokers answered 10 s after the cut. All 400 results were right. |
| Ten nights: 4,000 runs of 18,000 steps, on 22 brokers and 43 hosts | Once hosts let all in, the pace [collapsed](bugs/5542-tries-of-scouts-fed-on-their-own-load.md) to 2,500 steps a second, and a broker took up to 1.5 GB. With that mended it was 25,000, until [an agent was full](bugs/5620-a-full-agent-takes-turns-and-stays-full.md). 740 runs had saved nothing, probably for lack of room for a second copy. |
| 100,000 short runs, for 3 minutes | 860 were under way at a time. A broker took at most 200 MB, and a machine's disks 420 MB. None failed. |

The brief's crowded host and large states were timed [on one machine](crowded-death.md). Tiny runs were not repeated on separate machines.

## With 5620 and 5627 mended

At e966e758, on other machines of the same sizes, with hosts 30, 55 or 75 ms away for the second row. Each is one try, and no row was checked.

| Test | Result |
| --- | --- |
| The exact night with no added delay, for 2 minutes | It rose to 25,500 steps a second. 9262f3c3 then made 28,000 to 32,000 on the same machines. No supplier was slow this time, so **5627 did not show in either, and this does not confirm its fix.** |
| Ten nights, for 7 minutes | 3,861 runs made 23,000 to 25,000 steps a second. That fell to 10,000 for 20 s, and rose to 29,900 within 80 s, where it had stayed down before. The last look showed 13,800 again. We did not trace either fall. 467 runs had saved nothing. |

The whole night of 1,800 s was refused there, as brokers with 24 GB each now [count every row twice](bugs/5333-drafts-fill-the-brokers-disks.md). So the first ran 400 s.

## What stands in the way

| Way | The obstacle | Its measurement |
| --- | --- | --- |
| Solver and coupled | Rounds on ice. Each switch of a valve must cross two or three suppliers before the next can be placed. | [7,600 rounds](solver-course.md#what-stops-the-front-on-ice) are 13 minutes on idle machines, which is over five times the limit by CPU. No setting of twenty cut them. |
| Both, and `hard` | Scouts' passes: 7.5 to 14 for each step, on top of the 2 that the limit counts. | They take 3.5 to 5 times the CPU of real steps. |
| `hard` | Brokers' Python, spread thin over each round. | 44 cores were 87 to 90% full while most hosts idled. A night with 61 for them [took 8.9 minutes](where-the-time-goes.md#every-row-of-the-target). With no crowd, its rounds alone take 5. |
| Ten nights | One thread for each broker and agent, and memory. | Brokers' loops were 88% full, and two agents 95%. |
| Near hosts | Frames, and scouts that cannot pay. | Brokers were 93% full at 3.9 ms a step, and a round trip took 20 ms. |
| `campaign` | The pack's real steps. | Its 108 cores were full, at 2.3 s a run, of which about half is necessary. |

## Wrong guesses

- That letting more runs in would only add their steps. It halved the total, as tries of scouts fed on their own load.
- That the coupled night had become a quarter slower. The old code, run next, was between the new one's two tries.
- That a solver whose tests all passed, and which had been compared on 20 problems, was as accurate as before.
