# From a broker's death until its runs save again

## The problem

The target is a median of 2 s and a worst of 5 s under load. The saturated night gave 2.2, 3.1 and 2.8 s for a kill, a cut
and a pause. Part of that was the benchmark: its clock started before a search of /proc, and it waited for a second
status answer, each of which takes about a second there. `bench/takeover.py` has the brokers note each stage, and keeps
the client's view beside it. After a silent death, 1.3 of 2.1 s went on noticing it.

## Options

| Option | Outcome |
| --- | --- |
| A fixed 0.8 s | With three fleets on two cores it gave no false verdict, and nor did 1.5 s or the adaptive limit. But ticks came up to 0.74 s apart, which leaves no margin. |
| **Twice the longest recent gap, from 0.8 to 3 s** | Chosen. |
| Heartbeats from inside a long turn of the loop | Not built: the inbox now keeps turns short. |
| Trial votes on suspicion | Not built. It saves one round trip, and hosts cannot be attached before the old master is fenced. |
| A member that gives up its master prompts the candidate | Built. Limits now differ between members, and the candidate had backed off. |
| Chains are fed at once after a takeover | Built, and not timed by itself. |

The broker's own beats had a second detector, which counted the receiver's ticks and so took a slow peer for down. It now
defers to the log's.

## Figures

Median and worst, in seconds, until a new step is saved. One run each, of 400 runs on 32 cores. Every result was right.

| Code | Seed | Killed | Cut off | Paused | With no fault: verdicts of death, masters deposed |
| --- | --- | --- | --- | --- | --- |
| `e37d0de` | 8852 | 0.96, 2.07 | 2.07, 2.73 | 2.26, 3.14 | 0, 0 |
| `5eec24e` | 8852 | 1.29, 2.02 | 1.63, 9.64 | 1.66, 3.43 | 0, 0 |
| `e37d0de`, contended host | 7741 | 1.16, 4.03 | 2.12, 3.38 | 2.49, 4.73 | 14, 8 |
| `7078566`, contended host | 7741 | 1.75, 5.90 | 2.04, 3.73 | 2.38, 3.66 | 8, 0 |
| `fbe9729` | 32 | 1.41, 2.11 | 1.66, 2.28 | 1.72, 2.42 | 0, 0 |
| `46052c6` with a turn for each member | 9963 | 1.53, 2.16 | 1.92, 3.68 | 1.71, 7.63 | 0, 0 |
| The same | 4417 | 1.29, 2.00 | 1.66, 3.46 | 1.72, 2.62 | 0, 0 |
| `393829d`, where a candidate gives way | 6203 | 1.21, 2.01 | 1.57, 3.00 | 1.49, 2.30 | 0, 0 |
| `3d46aca`, with short slices, six faults | 70102 | 1.15, 2.60 | 1.65, 2.61 | 1.79, 3.83 | 0, 0 |
| `c97714f` | 80505 | 1.35, 2.80 | 1.76, 5.76 | 1.70, 6.22 | 0, 0 |
| `8c1959a` | 80513 | 1.49, 3.56 | 1.75, 5.47 | 1.73, 4.79 | 0, 0 |

The last two rows miss the 5 s, and not through elections, which ended within 2.4 s. The last runs were attached after 4 to 5 s. The hosts'
answers wait in one heir's inbox: see below. A smaller fleet did not show it (status.md).

A kill takes 0.25 to 0.6 s longer than at `e37d0de`, though it is noticed as soon. That was not traced. Brokers now do more
for scouts, and a survey shortens the inbox's slices.

## Where the last attachments wait

There were two suspects: the heir's inbox, and a worker that cannot answer `Attach` while it waits for a scout or a fork.
A throwaway patch on `65f35bf` had `Attached` carry the time of each hop. A second one added a fix: for 2 s from its
`Attached`, a copy's messages go to a second inbox with slices of its own, so they do not queue behind other runs' steps.

Each ran three times, in turn, on 32 cores: `--steps 6000 --faults 6 --seed 80505`, with cuts and pauses only. They were stopped
after the faults, and no fault began after 95 s, so **results were not compared with the reference**. Times are in seconds.

| Code | Faults | Copies | Agent to worker, worst | And back, worst | `Attached` in the inbox: median, 99%, worst | Until saved, worst |
| --- | --- | --- | --- | --- | --- | --- |
| As it is, contended host | 5 | 2,366 | 0.08 | 0.03 | 0.11, 1.83, 1.87 | 5.08 |
| As it is, disturbed | 4 | 1,838 | 0.13 | 0.10 | 0.11, 2.81, 3.70 | 5.53 |
| As it is | 6 | 2,753 | 0.10 | 0.02 | 0.06, 1.20, 1.24 | 4.19 |
| Second inbox, contended host | 6 | 2,806 | 0.05 | 0.04 | 0.02, 2.30, 2.55 | 5.35 |
| Second inbox | 6 | 2,812 | 0.07 | 0.03 | 0.02, 2.07, 2.36 | 4.88 |
| Second inbox | 6 | 2,880 | 0.04 | 0.02 | 0.03, 1.22, 1.24 | 3.24 |

In the disturbed run, brokers' ticks came up to 16 s apart and 59 masters were deposed with no fault. We do not know why.

**It is the inbox, and not the worker.** No `Attach` waited as much as 0.01 s for a scout, and neither way between broker and
agent took over 0.5 s. In the 5.08 s takeover, the last copy's `Attach` was sent at 2.67 s and spent 0.29 s on the way there and
back, under 0.01 s on the host, and 1.79 s in the inbox.

**It is one heir of about eleven.** In 26 of the 27 faults after a fleet's first, the worst heir's inbox was 0.6 to 3.7 s behind.
The next worst was at most 0.4 s behind, except in three faults (0.6 to 0.9 s). In the six first faults, none was over 0.3 s behind.

**The second inbox is no fix,** and was dropped. It shortened the median wait, but the tail stayed, and the worst takeovers overlap.
So queueing behind other runs' steps is not the whole cause.

## The slow heir was swamped with runs

We guessed that it was the previous victim, busy catching up on logs. Half of that was right. A throwaway probe had each broker note, every
second, the runs that it led and where its time went. It was the previous victim each time, and logs took under a tenth of its time.
**It led 71 to 100 runs, where the others led 35.**

Brokers give runs away while they lead more than the mean. A run between two masters is in nobody's count, so each hand-over and each of a
dead broker's runs lowered the mean. All eleven kept giving to the one that led fewest, whose own count rose only as its elections
ended. Each run then sent it all its unsaved rows again, and the dead broker's runs queued behind those.

The mean now comes from the highest total of the last 5 s, and nobody evens out for 5 s after losing a peer. In the simulator, with 96 runs on
8 brokers and a slow disk at the taker, its peak fell from 21 to 12, and from 26 to 15 when another broker died meanwhile.

One run of each on a fleet: 400 runs, 12 brokers, seed 80505, five faults. Both had only 16 cores of a shared machine, so a broker waited for
a core 70% of the time, and the figures cannot be held against the target. They were stopped after the faults, and **results were not compared**.

| | Most runs on one broker | Longest wait in an inbox | Until saved: worst kill, cut, pause | Runs that changed master with no fault |
| --- | --- | --- | --- | --- |
| Before | 100 | 3.7 s | 4.7, 10.1, 4.1 s | 48 |
| After | 45 | 2.0 s | 5.0, 6.0, 4.4 s | 4 |

Longer slices for the inbox were not tried: it already had up to two thirds of that broker's time.

## What failed

**Learning from every gap.** A broker that had been cut off for 2 s gave all its peers 3 s, and the next election took
2.96 s. Now one gap at most doubles the limit, and a time when we heard nobody teaches nothing.

**Status took an election for a stall,** because a log with no master named the dead member even with a majority there.

**Split votes** are the likely cause of the worst cases above; they were reproduced in the simulator, not caught on a fleet.
During a change of members, the leaving member and a staying one shared a turn. In 500 simulated deaths the worst took
6.05 s; with a turn for each member, 2.25 s. A fleet still took 7.6 s once. The guess that the previous victim was not back
yet found no support: in the next run each was up within 1.8 s.

Repeated faults in the simulator then showed the general case. Members now notice a death at different times, which can cancel
the 0.6 s between their turns. Both passed the trial, each voted for itself, and the wait grew. Of 3,000 deaths 11 took over 5 s, and
the worst 9.2 s. With one candidate giving way in the trial, none did, and the worst took 3.95 s.

## The benchmark for takeovers

It used to patch private methods of the log and the master to note seven stages, and broke when the master was rebuilt. A client's
polling alone would not do: on a saturated machine it saw a new step 0.8 to 1.7 s after a majority held it. So brokers now log
"run taken over" and "run saves again", which an operator wants anyway, and the benchmark reads that. It has lost the stages between.

## With Newton's method

The mended balance was first timed on 32 cores of its own together with the new scouts, so the two cannot be told apart. Seed 80505,
6,000 steps, one run each, every result right. Median and worst, in seconds:

| Code | Until opened: killed, cut, paused | Until saved | Runs taken with no fault | The cores' wait for their host |
| --- | --- | --- | --- | --- |
| `0a3a48a` | 1.5, 5.3; 1.8, 2.9; 1.3, 2.7 | 3.4, 6.1; 2.8, 5.2; 2.2, 3.6 | 10 | 69 s |
| `d58b229`, whose new masters take a plain step first | 1.4, 2.2; 1.7, 3.1; 4.9, 5.4 | 3.2, 5.3; 3.3, 6.1; 5.8, 6.5 | 151 | 1,153 s |

So the medians were a second or two worse than before, and the target was missed. The second run had a contended host, and does not show whether the plain
step helps. We had two suspects: that brokers wait for cores behind scouts, whose niceness counts only within their own host's
[autogroup](exchange-cost.md); and that forks and first windows hold up the first save.

## Where the time went, and what gave it back

`experiments/takeover_trace.py --steps 6000 --seed 80505 --faults 3 --stop` has each broker note the stages. Each design ran three
times on 32 cores that had no other work, the first two in turn and then the last two. The fleets were stopped after the faults, so
**results were not compared**. Times are the medians of the kill in the middle run, in seconds from the death.

| Design | Noticed | Elected | Opened | Attached | Written | Saved | All nine faults: medians; worst | Steps a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `46659de` | 0.48 | 1.20 | 1.44 | 2.43 | 2.63 | 3.04 | 1.8 to 3.3; 4.2 | 26,000 to 34,000 |
| With all nodes in one session | 0.45 | 0.93 | 1.10 | 1.58 | 1.75 | 1.92 | 1.9 to 2.9; 5.4 | 18,000 to 21,000 |
| **Other runs' steps are held** (`f1acc91`) | 0.47 | 0.59 | 0.66 | 0.79 | 0.80 | 0.91 | 0.9 to 1.6; 2.6, and once **8.0** | 27,000 to 33,000 |
| That, and hosts' sessions at niceness 7 | 0.34 | 0.40 | 0.45 | 0.56 | 0.56 | 0.66 | 0.7 to 1.3; 1.9 | 25,000 to 31,000 |

The last column is the pace of all runs around the kill. The last two rows also have a quarter of an hour's other changes, which made
exchanges cheaper, so not all of their gain is the hold's.

**Forks and first windows were not it.** From the last attachment to the first released row took under 0.2 s in every fault's median. No single
stage was slow. A takeover is about ten messages in a row, and each waited for a broker that ran for a third of the time and waited for a core for the rest.
The relay's threads waited too.

**The hold** (`broker/right_of_way.py`). A second inbox had failed, since the loop's passes stay as long. But a run whose answers are held asks for
nothing more, so within a round trip the brokers and the hosts have little else to do. Voters hold too, as they are on the path. The price is a
pause of about a second in all other runs, so only a broker that lags does it, and never for more than half the time. A new master also
writes its first rows at once, where it used to wait 0.1 to 0.2 s for a tick.

**Giving brokers more CPU lost twice.**

- With one session for the fleet (`experiments/one_session.patch`), niceness counts across nodes. Brokers still waited 60% of the time, as
  some twenty runnable workers and scouts on each core weigh about as much as one broker. And the runs lost 40% of their pace. A container with its own CPU group has no
  autogroups, and may behave like this.
- Nice hosts (`experiments/nice_hosts.patch`) gave the quickest takeovers. But in the chaos run of seed 96400, on five cores, 400 runs fell to 570 steps a
  second between them. When we set the sessions back to 0 in that running fleet, they made 2,070 within half a minute.

We do not know why the pace falls so far. One guess is that late scouts bring plain steps, which cost an exchange each and make scouts later still.

**The 8 s.** In one cut, rows were written by 2.1 s and the last were saved at 8.0 s. Brokers slept for half of that fault's time, and 29 runs changed master
with no fault. One run of `46659de` had 53 such changes. It looks like a stalled disk, but we did not catch it. Brokers wrote their own log from the
event loop, so such a stall would silence just those that had a takeover to report. A thread now writes it. That this was the cause is unproven.

At `80361f2`, with every result checked, six more faults under 400 runs had medians of 0.95 to 1.57 s and a worst of 2.62. Seed 80505 had no needless takeover, and seed 160511 had three.
A client saw the new steps about a second later.
