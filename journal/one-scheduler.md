# One rule for moves

## The problem, and how we knew

Two rules moved copies. Brokers emptied a host that lagged, and hosts shed groups to level their estimated load. They competed: a saturated host beside an idle one was judged slow, lost every working copy, and idled.
Neither knew that a group has two copies (bugs 4300 to 4303). And levelling moved units that held nobody up, which is our guess for the thousands of moves in a night with no fault (2344).

## The rule

**Copies move only to end a wait.** A host lags if work waits there 2.5 times as long as on some other, and a tenth or two of a round trip longer than the mean, for 4 s.
It then hands over as much work as the quicker hosts can spare, filling half of that at a time. Each master works out that share from the hosts' reports, and draws its own copies by lot.
A working copy swaps roles with its second if that is on a quicker host, which costs no replay. A host remembers for 10 minutes how much it could bear.
One that lags while it gets little done is slow: it loses all that the others have room for, and gets nothing for 2 minutes.

The hosts' gauges, their shedding and the levels in heartbeats are gone. They are in a0c9a168, as `host/admission/shedding.py` and `host/load/copy_cost.py`.

## Convoys

The broker that deals a batch's groups now knows their masters. It works out how many each host gets as before, and then hands them out in the order of masters.
So the balance is the same, and B brokers and H hosts use under B + H links for working copies, in place of B × H. Second copies are dealt too, and spread over all other hosts, so that all share a dead host's work.
Runs that wait in a large batch are not dealt.

## Figures

On the fake clock, with [these stories](experiments/scheduler_stories.py) and three seeds: the steps a second of all runs after 45 to 60 s, and the copies started meanwhile.
The old rules ran at 838de893. The new one ran before its last change, to the margin, and on the native step path.

| Story | Old rules | One rule |
| --- | --- | --- |
| A fourth host joins three saturated ones | 267, 345, 323; 8 to 17 starts | 324, 368, 366; 14 to 16 |
| One host is throttled fivefold | 403, 453, 452; 7 to 14 | 435, 455, 456; 10 to 26 |
| One host's groups turn costly | 750, 754, 767; 11 to 21 | 748, 755, 757; 12 to 21 |
| No fault, and costs that keep changing | 783, 786, 784; none | 770, 773, 778; 0, 0 and 10 |

On real processes, with a core for each host on a busy machine. None of these was repeated three times by turns.

| A second host joins a saturated one | Times the pace |
| --- | --- |
| 100 rings of cheap models with scouts, old rules | 1.4 |
| The same with an early form of the rule | 1.8 to 2.0 |
| `bench sibling`, two seeds, two forms of the rule | 2.3 and 2.1 |

Most of that last gain needs no move: [votes by host](votes-by-host.md) already send the second copies to the sibling. The old rules were not timed on it.
Forty runs of `night` moved nothing in 70 s under either, on four crowded cores. So 2344 is neither reproduced nor shown to be closed. What convoys gain in pace was not measured.

## Sound hosts that were found slow

On 256 cores, up to 4 of a saturated supplier's 24 hosts idled for two minutes. We logged each verdict. One host had no unit at all: its heartbeats had been 100 ms late while it probed its models. Twelve others had lagged in a burst of starts, while they did about as much as their siblings.

We could have listed such excuses. The fault was that a verdict outlived its reason. An emptied host cannot lag, so **its last wait now stands for it, and it gets work again once that is no longer 2.5 times the others'.**
In the next `campaign`, all 24 had used between 367 and 439 s of CPU, but for the one with a single core. The pace stayed at 31 runs a second, on other machines and with [another change](where-the-time-goes.md#a-campaign).

## A costly model was taken for a lagging host

The night's last run moved its pack 27 times. The trace showed why: in the tail, any idle host that held one costly pack reported a lag of 60 to 200 ms.
A host counted as lag what an answer took beyond its CPU time *at the processor's best,* which it learns from a probe of 0.1 ms. We logged that ratio, and it was 1.7 to 2.0 on every host, from cold caches and cores that run two threads. So half of any model's own time was lag, and the host with the costliest answers always seemed the slowest.
The same ratio halved what a host seemed to get done, which is how sound hosts were found slow above.

Comparing the ratio among a supplier's hosts would still have left a fifth of each answer as noise. **So it now counts only from 3 on,** where the processor is plainly throttled.
Alone on a crowded machine, that run moved 19 units in its first 75 s before, 12 of them the pack, and 4 after, 2 of them the pack. Each was tried once, and the second also had other changes. A whole night's pace did not change, and it still moves about 3,000 units, as its hosts really queue.

## What failed, and what is left

- **Lag alone misses a host whose copies always have steps in hand.** Such a host shows only that it wants more CPU. Counted in full, that made second copies' bursts look like a queue, so it counts by the square of the host's load.
- **The share must come from the hosts that can take this copy.** An idle host without the model doubled it, and half of all copies went to one host, where none caught up.
- **A host that lagged slightly was emptied** where many others were idle. The share is now at most its wait over 50 ms.
- **Lots a golden ratio apart,** which draw nearly the exact number of a master's copies, helped the weak host and broke two other tests. The cause is still there: nothing limits the replays that start on one host at once, so a round can take over a minute to end.
- **Lots suit many small copies.** Three that each want a core took 28 s beyond their replay to spread over three hosts, where shedding took under 7 (4302). A weak host keeps what it has once the others are full (4301).
- **A wrong first placement is no longer mended within 5 s by a few costly groups,** as shedding did with one copy each (4300).
- **Only "a busy host is not slow",** added to the old rules, was tried as well. Those then still missed three of their own tests' bounds on the native step path.
- Turns and shares were not touched, so 118 and 1711 stand.
