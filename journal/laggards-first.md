# Serving a batch's hindmost runs first

**In a batch of coupled runs, the scouts of all but the hindmost quarter give way to every other process.** Two earlier tries with a queue in the agent lost. Their code is [laggards_first.patch](experiments/laggards_first.patch).

## The problem, and how we knew

A batch ends with its last run. [On 256 cores](where-the-time-goes.md), a night's icy runs need three times the rounds of its dry ones, and every round waits in the same queues, since the kernel gives every scout the same CPU.
A round that takes 0.13 s on idle hosts took 0.3 s. So the slowest run needed 1,068 s for its first half, and 523 for its second.

## The options

| Option | For | Against |
| --- | --- | --- |
| A line in each agent: a guess waits while each core has one of its batch that is no further on | Strict order, and no new message. | Python stands between two guesses, so cores idle. |
| Masters pace their leading runs, as they do for exact scouts | It relieves brokers too. | Queues are short only where cores idle. By our arithmetic it gains 7%. Not built. |
| The hindmost scouts keep their workers' niceness | It wastes no core. | It gives only three times the CPU, at other customers' cost. Not built. |
| **The leaders' scouts take `SCHED_IDLE`** | It wastes no core, and a hindmost scout takes its core as it wakes. Nobody else loses. | A process cannot go back, so a run that falls behind needs new scouts. |

[A model of the queues](experiments/laggards_first.py) gave these minutes to the last run's end, so we built the line first:

| Order of service | 160 cores | With costly packs | On 220 cores | On 110 |
| --- | --- | --- | --- | --- |
| The kernel's equal shares | 14.0 | 20.6 | 17.2 | 25.8 |
| By arrival, 1.5 at once a core | 14.6 | 21.7 | 17.7 | 27.4 |
| Hindmost first, 1 a core | 12.8 | 17.8 | 16.0 | 23.8 |
| The same, 3 a core | 12.8 | 20.8 | 17.2 | 25.0 |
| A guess waits only for those no further on, 1 a core | 12.8 | 17.6 | 15.7 | 23.8 |
| All CPU over the cores | 12.5 | 15.7 | 11.4 | 22.9 |

## The line, in short batches

400 `exported` vehicles on 256 cores, once each. Times are from the last run's start, and rows were not checked.

| | Half have ended | 90% | The last | Steps a second until 90% | Units moved |
| --- | --- | --- | --- | --- | --- |
| Convoy's solver, 20,000 steps; masters give way | 123 s | 147 | 217 | 48,000 | 655 |
| The line in place of that | 165 | 173 | 240 | 41,500 | 2,911 |
| A band, 24,500 steps; nobody gives way | 128 | 192 | Over 285 | 46,100 | 1,998 |
| With the line | 195 | 208 | 289 | 43,900 | 2,304 |

It levelled the runs, and the last ended no sooner. But those batches' tails were runs that were slow on idle hosts too.

## Both, on the whole night

The coupled night of seed 730112, once each, with the same shares of 256 cores. The first row ran on other machines of the same kind. The others have [the mended lag](one-scheduler.md#a-costly-model-was-taken-for-a-lagging-host), and none has the [later work on passes](within-pace.md). Only the first row's results were checked.

| | Saved after 360 s | The slowest run's step after 360 s; 750; 870 | Moves by 360 s | Half have ended; 90%; the last |
| --- | --- | --- | --- | --- |
| Equal shares | 32% | 16,000; 48,000; 57,000 | | 879; 1,220; **1,593 s** |
| That with the mended lag, stopped at 156 s | The same pace, 16 s later | | | |
| The line, on wherever work waited 5 ms; stopped at 380 s | 23% | 27,000 | 2,837 | |
| **`SCHED_IDLE`** | 28% | 28,000; 74,000; 82,000 | 1,714 | 1,040; 1,250; **1,515 s** |

**The line lost a quarter of the pace.** Hosts on which guesses waited over 80 ms spent only 43 to 84% of their cores on models. And it kept all 400 runs at nearly one step, so all needed the same supplier at once, and the bottleneck wandered while the others idled.

**Giving way gained 5%, which one try cannot tell from chance.** We kept it because the slowest run was half as far again all through the crowd. The median run ends 18% later, and one stood for 279 s between two saves, against 157.

That night also met a neighbour, which took 40% of one broker machine's CPU for 45 s. Its brokers handed their runs over, and evening out the masters then moved about 300 more, each of which began its span again. The last run lost two spans so.
So **masters are now evened out only with runs whose span has just begun.** That change's own gain is not measured. With it and fewer passes, [another seed's night](where-the-time-goes.md#the-last-coupled-night) took 1,274 s.

## The rule

A master counts the runs of the batch that its broker leads. At a span's start, a run gives way if a quarter of them are behind it. Within a span it stops only if it has become the very last, as new scouts must take the span's accepted steps again.
A host ignores the request while another account has work there. A scout steps back only after its first answer, since one that is being set up holds [locks that others need](starved-scouts.md).

## Wrong guesses

- **We took a short batch's tail for a queue.** Its last runs made 10 to 25 steps a round, and were nearly as slow on idle hosts.
- **We expected to save 8 minutes.** The hindmost runs' rounds still take 0.19 to 0.27 s. They wait for their brokers too, and a full machine's cores are slower. The worst run has 8,000 rounds, so it needs 17 minutes alone.
- **We thought that a line's wait was as honest a lag as any.** It piles up on one host at a time, and so moved more units in six minutes than the plain night did in all.
- **Runs were dealt to brokers in turn,** as the example's families come in turn too. So half the brokers had no icy run to give way to. They are dealt in a drawn order now.
