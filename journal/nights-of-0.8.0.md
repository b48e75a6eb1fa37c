# Where the nights of 0.8.0 spend their time

It answers question 7 of [the earlier page](where-the-time-goes.md#the-questions).

## The machines

38 virtual AMD EPYC machines with 256 cores: 11 of 4 cores for 44 brokers in three sites, 26 of 8 for 63 to 67 hosts, and one of 4 for the customer and an S3 vault. Hosts were 25 to 80 ms from the brokers, and pinned to at most 4 cores.
Cores were shared out by earlier nights, and not for these seeds (420917 to 420919). The network's tunnels took 11 to 15 cores. `python -m bench deployed`, `meter` and `timetable` made the tables. **Each figure is from one try.**

## Before

At 6365e0a0. The limit is the larger of two: the CPU of all real steps, computed twice, over 256 cores; and for lockstep, a round trip of the slowest loop for each step. A steady pace of 3 to 5 minutes stands for a night that is not marked *whole*.

| Way | By all runs' pace | By its slowest run's | Limit | Over the limit | What was full |
| --- | --- | --- | --- | --- | --- |
| Convoy's solver | 31 min | 68 min | 2.4 min | 13 to 28 times | `durasim`, and brokers at 83% |
| `hard`, whole | | 12.7 min | 0.55 min | 23 times | Brokers, at 90% |
| Coupled | 18 min | Over an hour, but icy patches end | 2.3 min | 8 times or more | Four suppliers, at 88 to 92% |
| Exact, default settings | 4.2 hours | 5.2 hours | 3.75 hours | 1.1 to 1.4 times | Nothing. It waits for the network |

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
