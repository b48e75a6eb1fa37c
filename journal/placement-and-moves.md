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
had no such stragglers. `docs/performance-at-scale.md` has its figures.

## Wrong guesses

- We expected a host's reserved cores to be a fair measure of its load. Scouts make the real use several times the
  reservation, so placement scales reservations by what the supplier's groups turn out to want.
- The first benchmark slowed a host by stopping it for 80 ms in every 100. Its runs kept 106% of their pace before any
  group had moved: a lap of their loop took 100 ms too, and fell into step. With random periods the pace drops to 46%.
- A heartbeat's lateness seemed a free measure of a host's lag. Across a real network it is mostly jitter. It still
  serves to compare one supplier's hosts, which share that jitter, but not to decide that CPU is short: used so, it
  switched off the scouts of half the slowest runs on hosts that were 40% busy.

## What is still poor

A night on separate machines makes about ten unit moves a second, far more than its load changes call for. They cost little
with a shared vault, and we have not tried to damp them.
