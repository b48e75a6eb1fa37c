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
