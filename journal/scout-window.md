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

## Who gives way to whom

The night's last runs were driver loops with the 50 µs model, whose windows a shortage shrank like any other's. To study that we built `bench/night_world.py`: a batch of real FMUs
on a fake clock, with finite cores. It first showed a worse fault. A batch took 53 s on hosts that were at most 40% busy, and 32 s if no run ever had time to spare.

Runs gave way to the longest of the latest forecasts. That is the worst of many noisy paces, and it was soon the pace of a run that had itself given way too far. The rest then followed it down,
until the hosts' waits were below 4 ms. This may be why a saturated machine seemed to show little lag: with 40 runs on 4 cores, a loop's worst host reported a median of 25 to 67 ms for the first 20 s,
and 6 to 10 ms once the runs had given way. So we left the signal alone. It may also be why the night's hosts were half busy, but we have no trace of that.

Now a run sets the pace only if it has not given way for 10 s, and by the better of its latest and its mean pace. A run judges its own time by its latest pace. Both errors then lead to less giving way.
The slowest quarter keep their windows, if they are 5% behind the rest. Without that margin, runs that are level would all be last.

20 runs of the night at `9d1f2c8`, one try each: the batch's time, then the median run's, then the scouts' CPU, in seconds.

| `--rules` | Hosts short | Broker late too | One pool of 1.5 cores |
| --- | --- | --- | --- |
| `worst-pace`, the first rules | 94, 91, 144 | 115, 110, 145 | 99, 96, 41 |
| `none-last`: only the forecast mended | 65, 57, 161 | 92, 90, 153 | 59, 47, 42 |
| `none-spare`: the last keep their windows, and none takes fewer rounds | 54, 39, 173 | 61, 42, 182 | 59, 47, 43 |
| `package` | 56, 47, 159 | 56, 53, 172 | 58, 55, 43 |

```
--seed 8103 --steps 12000 --slowdown 1.5 --exchange-ms 1.5
--seed 8104 --steps 12000 --slowdown 2 --exchange-ms 0.8 --tick-ms 64
--seed 8105 --steps 6000 --exchange-ms 0.7 --host-cores 1.5
```

Taking fewer rounds is a close call: it changes the batch by +3 to -8%, saves up to 8% of the scouts' CPU, and ends the median run 17 to 26% later. Giving way from 12 ms instead of 4 changed the batch by +3 to -5%, and we kept 4.
A thrifty window four times as long, which Newton's method seemed to call for, made the pool's batch 10% slower.

On real fleets the gain is smaller and less sure. The first rules against the final ones, otherwise on the same code, with every result checked:

| Fleet | First rules: the batch, in s | Final rules | Median driver run |
| --- | --- | --- | --- |
| 40 runs of 5,000 steps on 4 cores of a shared machine, three seeds, at `8a8ee42` | 75, 74, 64 | 75, 68, 59 | 60 to 68, then 47 to 56 |
| 100 runs of 3,000 on 10 cores, at `2734cf1` | 97, 76, 85 | 53, 60, 63 | 70 to 87, then 45 to 51 |
| 40 runs of 10,000, hosts on 6 cores, the same | 129, 105, 109 | 99, **163**, 121 | 75 to 111, then 70 to 74 |
| 20 runs of 8,000, hosts on 2 cores, the same | 132, 120, 111 | 133, 136, 127 | 85 to 94, then 92 to 95 |

The last two rows are no better, and we did not trace their stragglers. At that commit a wild guess could make a driver loop crawl for a minute (mended in `b5c06d6`), which fits.
So does what a later trace of the same batches showed: the run with the 50 µs model was handed over in the crowd, and its new window used 36 of its 48 rounds of credit before it paid.
A long run's credit is therefore 2% of its rounds, up to 512.

With both mended, we repeated the last row at 10,000 steps: `bench/night.py --runs 20 --steps 10000 --host-cores 2`. Each fleet had four cores of the shared machine, the six with scouts ran at once,
and every result was checked. The old side is all of 0.1.0, not just its rules.

| Seeds 48621, 48622, 48623 | The batch, in s | Median driver run | Scouts' CPU |
| --- | --- | --- | --- |
| 0.1.0 (`e37d0de`) | 104, 107, 110 | 82, 78, 77 | 77, 84, 88 |
| `393829d` | 90, 109, 102 | 76, 83, 89 | 64, 75, 73 |
| `393829d --no-scouts`, the first seed | 739 | 738 | |

The batches are no longer worse: -14, +2 and -8%, for 11 to 17% less CPU in scouts. The last run ends 1.14 to 1.31 times as late as the median driver run, against 1.26 to 1.43.
One try a seed is too few to call the gain sure.

## A short link

A heartbeat's lateness had misled us once, so the signal is the exchange itself: its time, less what the host says that it held it for, less the round trip, less three times the broker's lag.
The least of three in a row must exceed a round trip and 40 ms, far above the 5 to 15 ms that the night's tunnels add. On a saturated machine it was below a third of that in 95% of samples, except in the first seconds.
A false alarm shrinks a window, but cannot stop scouts that beat plain steps on an idle link.

The examples' scouts take no more bytes a step than lockstep, once they have converged. So stopping them is rarely right, and most of the work was in not doing it. Six runs of 1,000 steps on the fake clock,
which take 73 s without scouts at either rate:

| The batch, in s | 0.15 Mbit/s | 0.5 Mbit/s |
| --- | --- | --- |
| No measure of the link | 84 | 20 |
| Stop once the link has cost 2.5% of the run | 79 | 61 |
| Count that only when the window can shrink no further, and do not charge the other groups' rounds while one is held up | 79 | 21 |
| Also start at 4 KiB of rows, and double | 74 | 14 |

- The measured round trip follows a standing queue upwards: one queued link raised a loop's mean from 41 to 47 ms in 150 s, which would in time hide any shortage. The link is judged against one that rises 20 times more slowly.
  The price: if a route gets more than twice as long under an open connection, windows stay small for up to an hour or so.
- On a real fleet, 60 runs of 1,000 steps on 1 Mbit/s took 80 s without scouts, 106 s with 0.1.0, and 93 s at first. Loops that had stopped their scouts sat in the others' queue, and then left the freed link unused.
  With a first rest of 64 rounds instead of 1,024, they take 67 s. 90 runs of 600 steps still lose 13%, as no loop counts what it costs the others.
  On a fresh seed at `393829d`, the two batches were 3% and 1% slower than without scouts.
- False alarms do occur while a saturated machine starts a batch. In a night of only 20 steps with no link capped, 69 of 477 loops ended with scouts off for a short link (`46052c6`, shared machine).
  In seven nights of 1,000 or 5,000 steps, none did.

## Hanging scouts in short runs

We thought that a hang cost about 1 s a try. `bench/gainless.py` showed 14 s for a run of 3 s, and 37 s for one of 9 s: a window that reaches the run's end counts as starved, and a starved loop was not judged.
Now a try has a stake, 2% of the run's plain time, and the CPU of each window that is cut short is taken from it at once. A scout may take half of what is left, plus four times what it last waited for a core,
so that a crowded host does not look like a hang. Runs of 3 to 92 s then lose at most 3.7% to hangs; one earlier try, with a stake of 2.5%, lost 6.9% of 3 s.

## After a change of master

Each worker tells its new master the length of its last guess, so the log holds nothing more. On the fake clock, in the 10 s after a change, a thermal run saved 13,700 steps instead of 7,700.
A driver run gained nothing (4,300 against 4,700; one try each), probably because it must find its strong cycle and step responses again.

## A busy machine taken for a short link

The night of 1,000 steps had slowed from 33 s to 40 s since `2e9e678`, with half as much CPU again in brokers and agents. We suspected Newton's method and the new rules for giving way.
We switched each change off in turn, on a quiet 32-core machine, and traced the windows. Seed 9306, one run each, at `9c3d78b`, results not checked:

| | The batch | Median driver run | CPU: brokers, agents, machine | Samples with a short link | Median window |
| --- | --- | --- | --- | --- | --- |
| As it was | 77 s | 39 s | 315, 373, 1,362 s | 50 to 70% | 54 to 87 |
| Without Newton's method | 79 s | 33 s | 320, 374, 1,371 s | 40 to 70% | 53 to 74 |
| With the old rules for giving way | 75 s | 35 s | 308, 333, 1,260 s | 70%, falling as the runs give way | 56 to 150 |
| Without the measure of the link | 36 s | 27 s | 176, 191, 925 s | none | 170 to 310 |

No link was capped. A machine with no core to spare holds messages up for 60 to 200 ms, and a loop that takes this for its link shrinks its window. That makes more exchanges, which are what the
machine is short of. So the false alarms, which we had thought harmless and confined to the start, fed themselves. In each of the first three rows one run also lost its scouts, and ended 30 s after the rest.

We guessed next that the agent's own loop was late, which nothing measures. Its timers were late by 1 ms. The waits fell on all suppliers alike, so they are in the relay or in front of the broker.

Shorter turns in the broker (`ff8d813`) took most of the fault away by themselves, probably because more of the wait is now in the inbox, where it is measured. On top of those, one run each:

| What is taken off a link's wait | 1,000 steps | 3,000 steps | Its CPU | 60 runs on 1 Mbit/s | 20 runs on it |
| --- | --- | --- | --- | --- | --- |
| Only the broker's lag | 33.8 s | 64.0 s | 1,841 s | 92 s | 36.7 s |
| Also four times the host's lag (chosen) | 34.4 s | 60.3 s | 1,735 s | 67 s | 36.0 s |
| The median wait of the loop's other suppliers | | 65.1 s | 1,891 s | 62 s | 36.5 s |
| All of it, while any host lags by 12 ms | 33.2 s | | | | |
| All of it | 35.3 s | | | | |

The first row's 1,000 steps also had the agent's 1 ms taken off, and its 3,000 had the new rule for moves. Two plain runs of it took 55 and 115 s, but each was a fresh machine's first, which always seemed slow.
The gain of 6% is thus within what single runs can show; the false alarms did fall from about a fifth of samples to 2 to 13%. The third design would miss a broker's own short link,
and the fourth any short link to a host that is always busy. A lone run on idle hosts has no lag, so the rule leaves it as it was.

Doubling the thrifty window as well gave 59.3 s and 1,665 s of CPU, too little to act on.

On the same seed and kind of machine, `fa8a59d` took 57 s. With both changes, a fresh seed took 33.7 s at `8c1959a`, and nights of 5,000 steps took 91 to 102 s at `1575118`,
against 98 to 115 s at `393829d` with another seed. We did not time the old and the new rule on a longer night than 3,000 steps.
