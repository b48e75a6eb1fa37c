# How far scouts run, and when they stop or give way

## The window

A longer window always gains a little more. Without turns, `driver` made 161 steps a second at 256 (23 scout steps a step), and 174 at 512 (39).

The first rule, "32 times the steps proven a round", ended at a window of 104 and 43 steps a second. The fault was the schedule's more than the rule's
(scout-rounds.md): rows needed about 30 rounds at any window. The rule is now a budget. Each proven step earns 30 scout steps (20 with turns, until Newton's method; see scout-rounds.md), and the window moves by
what is left over. Moving it by 1.5 steps for each unspent one shook the horizon, and was 1 to 10% slower than 0.7 on six vehicles, so it is 0.8.
That costs a thermal run of 10,000 steps 7 to 11%. A first window of 1,024 instead of 256 made short runs 2 to 20% faster, for over twice the scout CPU in driver loops, and was dropped.

A step's cost is the lower of what the real units and the scouts measure. The first real steps run cold, and a scout's first window includes its fork.

## Telling that scouts gain nothing

The first version timed plain steps at the start, and compared later paces with that. In a 400-run night the machine then filled up, good scouts looked slow,
and the runs that lost them were the stragglers. So were loops that only waited for an earlier loop.

Now nothing is compared across time. The loop's wiring gives the steps that a plain round would make. Scouts are charged the plain rounds that their exchanges and
their computing would have bought, times 1.4, against a credit of 48 rounds. A pause makes no exchanges, so it costs nothing, and a starved loop is not judged.
On a real fleet, a loop that cannot gain made 16.3 steps a second both with and without scouts.

Scouts that keep hanging first cost more than the 5% allowed. A gainless loop of 1,500 steps took 91.9 s without scouts, 99.5 s with scouts that spin on most guesses, and
95.7 s with ones that crash. A window that is cut short is now charged four times its CPU, and the three take 92.1, 94.3 and 93.3 s (one run each, with the tests' FMUs).
We charge CPU rather than waiting time, so that a scout which is only starved of CPU is not blamed.

## When CPU is short

An exchange costs 400 to 800 µs across broker, agent and worker, or as much as a window of over a hundred steps. So a step's CPU is least at a window of a few hundred,
and flat around it; a smaller one saves nothing. A run gives way first by shrinking its window to that size, and then by taking fewer rounds.

Brokers share no forecasts. Each compares a run with the last of the same batch among its own runs, which are a fair sample.

Three things went wrong:

- We first counted late heartbeats as a shortage. On separate machines, 10 ms of network jitter then switched off the scouts of half the driver runs, on hosts that were 40% busy.
  Now only waits that are measured on one machine count: a host's for its workers, and a broker's for its ticks.
- We charged scouts for scarce CPU against the same 48 rounds. A new window proves little for its first 20 or 30 rounds, so 4 of 50 driver runs lost their scouts and
  made 12 steps a second, and all the others then gave way to them. CPU now has a credit of its own, of 512 rounds.
- Real steps were sent at every tick, which a slowed run paid for with exchanges that carried no guess. They now wait a second for one.

100 runs of the night on 8 cores, of which other work took a part, over 15 s in mid-run:

| | Steps a second: mean | median driver | median thermal | slowest | CPU a step |
| --- | --- | --- | --- | --- | --- |
| `--no-scouts` | 14.3 | 13 | 13 | 12 | 3.8 ms |
| One credit for time and CPU (load 60) | 66 | 65 | 57 | 12 | 0.90 ms |
| Now (load 95) | 51 | 48 | 52 | 37 | 0.88 ms |

Thermal runs, which alone make over 1,000 steps a second, keep to the drivers' pace.
