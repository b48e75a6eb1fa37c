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
| **Short turns while somebody waits.** For 0.1 s after a connection, a request or a survey, steps get 1 ms a turn. | Built. The command went from 1.21 s to 0.76 and 0.90 s, and the call on an open client from 0.51 s to 0.29 and 0.33 s. Other changes lie between those commits too. |
| **Fewer exchanges.** `last` took three requests, and the survey waited for the directory. | Built before that measurement: one request, and both at once. |
| Short turns always | Not built: it would send smaller frames all night, for the sake of a question. |
| Statuses without units | Not built: it would save some of those 30 ms, and `--json` needs them. |
| Register only the command that was asked for | Built, and dropped: no gain could be measured. |

What is left is the start of Python and its imports, 0.15 s or more, of which no library takes over 35 ms; and, on one machine, brokers that
share their cores with the night's workers.
