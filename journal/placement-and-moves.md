# Where groups go, and when they move

## The problem

The night ends with its slowest run, and one overfull host slows every run that has a group on it. A model's cost is
known only roughly before it runs: a probe misses what parameters and scouts add. And there is no leader. Up to 32
masters place and move groups at once, each seeing only the hosts' reports.

## Admission (weighed on paper)

| Option | Why not |
| --- | --- |
| One scheduler with a full view | It needs a leader and a failover of its own, and stands on every submission's path. |
| Ask, and on any refusal give all places back and retry | No deadlock, but small late runs slip past a large early one for ever. |
| **Hosts queue reservations by rank, and an earlier run takes back a later one's tentative place** | Chosen. The first run in the order always gets everything in the end. |

The price is that a run which waits at one supplier holds tentative places at the others.

The whole-system simulator later found two holes in "always": a master could send two groups to a host that fits only
one, and two recovering runs could each hold the seat that the other needed. See `whole-system-simulator.md`.

## Moves: three signals, in the order tried

**1. The host's own slowdown**: the time that its answers took, over their CPU time. A group left a host above 2 for
one with less than half of that. On one saturated machine every host's figure is high and noisy, so there was always
one that looked twice as good. A night of 5,000 steps made 11,438 unit moves, and every one replays.

**2. Each host against its supplier's others**, by CPU used and by lag, averaged over 3 s. Masters cannot agree on which
group to move, so none picks one. Each computes the share of a host's groups that should leave in a second, and lets each
of its own go with that chance. The sum is right however many masters there are.

This met both targets on one machine (`bench/balance.py`). It failed on 207 separate machines. Ten minutes into a full
night, the median run had saved 112,000 to 133,000 steps, and three runs stood together at 41,000, each making 38
steps a second. Each had a 1 ms model downstream, and their equal pace pointed to one shared core. Its supplier's hosts were all
nearly full (mean 0.65 busy, most 0.86), so that host did not stand out. **CPU used stops rising just when it matters.**

**3. CPU wanted.** A group that has rows in hand counts the time that it waits for a core as well. Three such groups on
one core now read as 3, against 1 next door. The same night, started again with nothing else changed but a shared vault,
had no such stragglers. [The record](figures/separate-machines.md) has its figures.

## Wrong guesses

- We expected a host's reserved cores to be a fair measure of its load. Scouts make the real use several times the
  reservation, so placement scales reservations by what the supplier's groups turn out to want.
- The first benchmark slowed a host by stopping it for 80 ms in every 100. Its runs kept 106% of their pace before any
  group had moved: a lap of their loop took 100 ms too, and fell into step. With random periods the pace drops to 46%.
- A heartbeat's lateness seemed a free measure of a host's lag. Across a real network it is mostly jitter. It still
  serves to compare one supplier's hosts, which share that jitter, but not to decide that CPU is short: used so, it
  switched off the scouts of half the slowest runs on hosts that were 40% busy.

## Who picks the group

Leaving by chance made the sum right only on average. At `393829d` one seed of `bench/balance.py` had its busiest host at
1.27 times the mean, and in another the last group left a slowed host after 25 s. Both are the tail of a lottery: a group
leaves at a rate, so there is no deadline, and the one costly group that makes up the excess is no likelier to go than
fifty cheap ones. It also never came to rest. A night on separate machines moved about ten units a second, and 4,000 runs on
equally saturated hosts moved 12,798, because waits for a core and the moves' own replays both read as load.

`bench/move_world.py` runs the real masters and agents on a fake clock, and `bench/move_rules.py` holds the losers. With
`uneven --seeds 1 2 3 4 5 6 7 8`, the mean and the worst:

| Rule | Busiest host, 5 to 15 s | 15 to 25 s | Groups moved | A slowed host's last run is back after |
| --- | --- | --- | --- | --- |
| `never` move | 1.28, 1.43 | 1.28, 1.43 | 0 | not within 36 s |
| `chance`, as in 0.2.0 | 1.27, 1.42 | 1.19, 1.28 | 5, 20 | 34 s at best; four not within 36 s |
| `shares`: each master takes its part of the excess, costliest first | 1.06, 1.08 | 1.06, 1.08 | 7.9, 11 | 12, 16 s |
| **The host names the groups** | 1.05, 1.06 | 1.05, 1.06 | 3.5, 7 | 11.5, 12 s |

`shares` is nearly as even, and needs no new message. But no master sees the others' groups, so each rounds its own part, and
together they move twice as many. Only the host sees them all. Brokers tell it the mean and which emptier hosts are its to fill.

Three more things stop the churn:

- A copy's cost leaves out its replay, and a successor starts from its predecessor's figure.
- A first placement is a guess and cheap to undo, so it is mended at once. Later, an excess must add up to 3 s of work a core.
- A move's replay gets no more CPU than live steps, as its run is not standing still.

A slow host is emptied by a deadline: each group has a fixed place in line, from its name's hash.

| On real processes, one run each | By chance | The host names them |
| --- | --- | --- |
| `bench/balance.py --seed 48613`: the busiest host, and the last run's return | 1.27, 25 s | 1.03, 15 s |
| `--seed 48614` | 1.15, 20 s | 1.05, 15 s |
| `--seed 48615` | 1.14, 35 s | 1.03, 15 s |
| `bench/night.py --steps 3000 --seed 9306`: units moved, and the time | 194 to 288, 59 to 65 s (three builds) | 24, 64 s |
| 4,000 runs on 560 hosts, on separate machines | 12,798, 146 s | 249, about 125 s |

The first three rows' old figures are from `393829d`, on 20 cores of another machine. A first try of 48615 shared its cores with
a test run, and took 31 s. The last row's new figure also has the workers' niceness of `heirs.md`.

## Long replays

A move now replays from step 0, so a 1 ms unit passed the limit of 10 s after 9,000 steps, and could never move again. In a full night, seven such units
stayed on one core beside an idle host, and the batch was on pace for 30 minutes. No shortened test ran long enough to show it. Three things changed:

- A group may leave once its host's excess has added up to what its replay costs, as in renting skis until the rent equals the price.
- A move is given four times its replay's CPU, where that is over 60 s.
- An answer that spans several ticks counts in each. Before, the ticks between a starved worker's answers counted as idle. That this hid the seven early on is a guess.

With six such units on one host, and two more hosts started at step 10,000, two units had moved after 20 s and a third after 60 s. The later replays share
their core with a live unit, and gain slowly.

That did not mend the night. In the next one the 1 ms units again sat six to a core, and all their supplier's hosts were full. With faster loops, every such
unit is always hungry, and each counted as half a core, whatever it cost. We infer that shedding then evened out the number of units, and undid a placement by cost. A hungry
group now counts as what it would take at 500 steps a second, up to half a core. With four 1 ms units and eight of 0.28 ms on two cores, their paces showed three costly ones on one
core and all the rest on the other, which is the best split. The next two sections replace that rule.

## A batch is dealt out at once

Thirty-three masters place 400 runs within a second, from reports that are half a second old. Each master has about twelve runs, and one or none with a 1 ms
unit, so each puts its own on an empty host, and the outcome is a lottery. A loop waits for the fullest of about ten hosts, so the cheap groups' lottery costs too.

| Option | |
| --- | --- |
| Leave it to moves | What we had. A whole night moved 1,040 units, and still ended with six 1 ms units on a core. |
| A host tells a master who came before it, and the master chooses again | Needs no leader, but takes several round trips, and cheap groups that came first stay under the costly ones. Not built. |
| Each run takes the host that its number gives | Even in count, blind to cost, and one run in forty meets ten hosts badly. Not built. |
| **The broker that accepts a batch deals its groups, the costliest first, each to the emptiest host** | Chosen. It alone sees every run, and adds no round trip. |

The deal is advice, stored in the job. A master follows it once, within a minute, unless that host is full, slow or gone. It is worked out for each kind of group, not for
each group, with a heap. A model's cost is the median of its hosts' probes, and twelve times that in a loop with scouts. A cost that comes from a parameter is unseen, as in `costly`.

In a quarter night (`cc700f4`) a supplier's hosts then had the same number of units to within one or two, and each 1 ms unit started on a core of its own. It moved 70 units, a quarter of the
earlier rate. With hosts of up to four cores, a quarter of `hard` moved none.

## Real steps count at the usual pace

Within a minute, moves had undone that deal: two of the five 1 ms units shared a core, and ended the batch at 416 s, when 92 runs of 100 had ended by 367 s. Their runs had started late,
so their hosts read as empty, and were filled. **The CPU that a group uses says how fast its run goes just now, not how much work is left.** Counting hungry groups by cost had mended only full hosts.

So a group's real steps now count as their cost times the median pace of its supplier's groups, which brokers pass round. A group that has not been measured yet counts by its probe.
That replaces the three constants of hunger. A run that is over 8 times slower or twice as fast is taken to be of another kind, and is scaled no further. Scouts count as what they use.
The same night (`9dbc168`) kept one 1 ms unit to a core from start to end.

Two tests on the fake clock then failed, and both showed real faults. A host weighed today's groups against the mean of a second ago, and sent nine small groups for one large one.
And a host's excess started afresh whenever a moving group, counted on two hosts, lifted the mean. The old code had filled a host that joins in exactly the 30 s allowed; it now takes 24.

We suspected that a host full of low-priority scouts would not report a lag, since real steps answer first. It does: `finwerk`'s hosts reported 70 to 100 ms, and idle ones 1 to 3.

## A weak host was emptied and filled in turn

With no fault, 3,029 units moved in [a full `hard` night](figures/at-full-size.md), some 15 times, and 6,478 in `exported`. We guessed at noise in the scouts' costs. But the count of each host's processes
was level at most suppliers. Nearly all moves were at the few that had a host on a machine whose neighbours took half its cores. There the count had a period of 140 s.
The host lagged, and lost a third of its groups a second, which is faster than a lag falls. Two minutes later it was the emptiest, was filled to the mean at once, and lagged again. Each time, all its runs crawled.

- **The flight goes by how bad the lag is,** at full speed from 10 times the others'. So a host of half the speed keeps some groups.
- **It goes on until the lag is 1.25 times the others'.** The night ends with its slowest run.
- **After its two minutes a host counts with a growing part of its cores,** and starts from none again whenever it lags more than the others.

`experiments/weak_host.py` has 24 loops on three hosts for 400 s, on a fake clock. These are seeds 7, 8 and 9, which were not used in tuning.

| Load; the weak host's speed | Moves, before | After | The slowest run's steps a second, before | After |
| --- | --- | --- | --- | --- |
| 0.6; 0.3 | 38, 33, 42 | 13, 9, 11 | 4.33, 4.29, 4.37 | 4.46, **4.17**, 4.51 |
| 0.75; 0.5 | 46, 23, 41 | 12, 11, 15 | 3.71, 3.71, 3.84 | 4.40, 4.33, 4.29 |
| 0.85; 0.65 | 10, 17, 35 | 7, 5, 7 | 4.18, 3.96, 3.61 | 4.33, 4.12, 4.33 |

With seed 1 of the second row, the old rules made 44 moves and 3.82 steps. A flight at a tenth of the speed with the third rule, but not the second, made only 6 moves, and 3.71 steps: **fewer moves alone gain nothing.**
Full speed from 20 times made 15 and 4.32, but missed the deadline for emptying a host that is mostly stopped. From 10 times, it made 22 and 4.21. Reading the kernel's count of stolen time was not built, as it sees only one kind of weakness.

## What is still poor

- Groups only move, and never swap. Hosts with two heavy groups, one heavy group and six light ones stay so, a third above the best.
- An agent of 0.2.0 names no groups, so until it is upgraded it loses them only by being slow or drained.
- A host that is found slow gets nothing for two minutes, even if that overloads its supplier's only other one.
- The deadline makes a wrong verdict dearer: 6 s of lag now empty a host. One of eleven new seeds (59106) moved 49 groups at its
  start and stayed at 1.30, about what four hosts of five give. We infer such a verdict; four more starts of that seed did not
  repeat it. Ending the bar early would not be enough, as a lightly loaded host is refilled only once the others' excess has
  added up. Not judging a host while it starts many workers is untried.
