# Status from any broker

## The problem

`saved_step` must never go down, whichever broker answers. A replica may lag, and a master that is paused or
cut off does not know that it has been replaced. Yet status is polled all night, for 400 runs at once.

## The options

Only the last was built.

| Option | Why not |
| --- | --- |
| Answer from the local replica | It lags, so two brokers in turn show a step going down. Most brokers hold no replica. |
| Masters gossip their status | The same, and it costs traffic when nobody asks. |
| Masters hold leases | It saves one round trip between brokers, but safety would rest on clocks, and paused processes are among the faults. |
| **Ask all brokers; count only a master that proves itself after the question, or a saved END** | |

A master proves itself for all its runs in one round trip. The asker keeps no map of masters, which would be
wrong just when it matters. It returns as soon as every run is accounted for, so a dead or paused broker that
leads none of them costs nothing.

`bench/submission.py`, three alternating runs each, on 32 idle cores. A final status never changes, so the
asker keeps the last 4,096:

| | 1 run | 400 | 4,000 |
| --- | --- | --- | --- |
| Not ended | 2 ms | 24 to 37 ms | 0.35 to 0.52 s |
| Ended, read from all three disks | 2 ms | 49 to 66 ms | 0.37 to 0.61 s |
| **Ended, kept** | 1 ms | 11 to 18 ms | 0.16 to 0.22 s |

## Failover or stall

During an election nobody can vouch for a run. Showing `stalled` then would raise an alarm for something that
is over in under a second. So the asker tries again, for up to 6 s while a majority of the run's members is up
and none of them waits for a missing broker, and otherwise for 1 s. In `bench/handover.py` the slowest status
during a SIGKILL took 0.67 s, and none showed a null step.

The same care goes to two other negative answers. "No such run" is said only after catching up with the
directory, or a run just accepted by one broker could be unknown to the next. "No such row yet" is said only
by a proven master or a holder of the END, or an export could stop short of a step that status has shown.
Rows that a replica knows to be saved need no proof.

## On a busy broker

Status of 400 small runs took 0.41 s, and that was called the miss. On the real night, with one machine saturated, it took 1.2 s.
Building the answer is about 30 ms of work. The rest was waiting: a handshake and a survey take about a dozen turns of brokers' event
loops, and steps get 30 ms of each turn.

| Option | Outcome |
| --- | --- |
| Short turns while somebody waits: for 0.1 s after a connection, a request or a survey, steps got 1 ms a turn. | In 0.2.0. The command went from 1.21 s to 0.76 and 0.90 s, with other changes in between. It was wired in at three places, and a submission, which outlasts 0.1 s, still starved. |
| **Fewer exchanges.** `last` took three requests, and the survey waited for the directory. | One request, and both at once. |
| **Short turns always:** 2 ms. | First rejected, as it would send smaller frames all night. But a frame need not end with its turn: while steps wait, answers gather for a quarter of that wait, up to 30 ms. A tick also tends at most 128 runs. |
| **A brief status**, without units, loops and moves, unless they will be shown. | First rejected, as building them seemed cheap. It is, but they are then decoded, encoded and encrypted on one broker. For 400 runs, most of them queued, on 12 brokers: 756 to 152 kB, and 52 to 34 ms (medians of 30, alternately). |
| Lower the priority of a one-machine fleet's hosts, whose 195 sessions each weigh as much as a broker's | Built, and dropped. A night of 1,000 steps took 98 and 101 s with it, and once timed out, against 33 to 35 s. Agents lagged by 250 ms, and loops lost their scouts. |
| Register only the command that was asked for | Built, and dropped: no gain could be measured. |
| Dial while the command line's modules load; or parse `status` without typer | Not built. Of 118 ms of start, 102 are Python, asyncio, ssl, msgspec, picows and cryptography, all of which dialling needs. |
| A resident process that holds the connection | Not built. It would hold a user's key, outlive upgrades, and need a socket of its own to be guarded. A `Client` does the same for a program. |

With short turns and the brief answer, `status` of the live night on separate machines went from 0.5 s to medians of 0.28 and 0.30 s (`c97714f`), and
0.26 to 0.27 s (`1575118`). About 0.05 s of that is the brokers', so the next gain must come from the client's start.

On one saturated machine they gained next to nothing: 0.90 s at `9b72e1e`, and 0.85 s at `8c1959a`. `explain` of the night went from 3.1 to 4.1 s there, and `cancel` from
2.6 to 4.2 s; each is one run, with other changes between. We take it that brokers there mostly wait for a core, whatever the length of a turn. Lowering
the hosts' priority was the try at that. Raising the brokers' needs root, and reserving cores for them was not tried as a default.

### What short turns cost

`9c3d78b` against the same with short turns, alternately, two seeds each, on 6 cores of a shared machine. The results were checked.

| | Before | After |
| --- | --- | --- |
| `bench/brokers.py --runs 400`, three brokers on one core, steps a second | 5,270 to 5,940 | 5,090 to 6,410 |
| `bench/takeover.py --runs 24`, median seconds until saved after a kill | 0.51, 0.58 | 0.52, 0.55 |
| The same after a cut | 1.57, 1.54 | 1.53, 1.67 |
| The same after a pause | 1.39, 1.47 | 1.43, 1.47 |

No cost shows in that noise. Later, one takeover of the 400-run night on one machine took 6.2 s, mostly until hosts had attached, and the inbox
was suspected. So `8c1959a` ran against itself with slices of 30 ms, a longest wait of 1.5 s and no gathering: `bench/takeover.py --runs 75`, which
saturates 6 cores, with seeds 83 to 85. Attaching does take longer in short slices, but saving does not. The 6.2 s did not recur at that size, and is not explained.

| Seconds | 30 ms | 2 ms |
| --- | --- | --- |
| From opening a run until its hosts have attached, between the medians | 0.11 to 0.28 | 0.26 to 0.51 |
| From the fault until saved, the worst for each seed | 3.0, 2.7, 3.1 | 2.7, 2.6, 2.6 |
| Until a client is shown that, likewise | 5.8, 5.9, 3.4 | 3.5, 3.4, 3.7 |

One cost is certain, but was not measured: a broker with over 512 runs tends each less often than every
0.2 s, so it starts their recoveries later by that much, and their moves more rarely.

### Seconds of backlog

In 0.2.0, three brokers with 8,000 running did not accept 4,000 more in two minutes. With short turns, three with 10,000 running accepted
them in 8.2 s (`1821819`, separate machines, one run).

To go deeper on one machine, `bench/saturated.py` makes each message from a host cost 3 or 6 ms, so that a step takes about 1.5 or 4.5 s.
That showed a second fault. To bound its memory, the inbox took at once all that had waited 1.5 s, and meanwhile the broker read nothing. So just when
short turns mattered most they ended, and in some tries the brokers took each other for dead. Seeds 91 and 92:

| A message | Slice | Longest wait | 4,000 more are accepted in | Slowest `status` | `stalled` was shown |
| --- | --- | --- | --- | --- | --- |
| 3 ms | 30 ms | 1.5 s | 31, 29 s | 2.0, 2.5 s | no |
| 3 ms | 2 ms | 1.5 s | 34, 16 s | 8.4, 2.1 s | once |
| 3 ms | **2 ms** | **5 s** | 13, 9.1 s | 0.18, 0.06 s | no |
| 6 ms | 2 ms | 1.5 s | 35, 30 s | 8.9, 3.8 s | no; but all 240 runs in an earlier try |
| 6 ms | **2 ms** | **5 s** | 5.2, 5.7 s | 0.18, 0.20 s | no |

That moves the cliff, and does not remove it. Admission stops at a wait of 0.25 s, so a broker now has to become twenty times slower to reach it, not six.
The price is that a host that floods a broker can fill its memory for 5 s. Ceasing to read only the hosts' links would remove the cliff, but their
heartbeats come on those links; it was not built. A limit in bytes [has since removed it](bugs/118-overloaded-broker-showed-stalled.md).
