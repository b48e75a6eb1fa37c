# Pausing

A paused run used to be three things that could disagree: an entry in the directory, a set in its master's memory, and a log that still named copies which had been ended.
Four bugs came of that: [2025](bugs/2025-a-cancel-in-a-pause-erases-warnings.md), [2032](bugs/2032-a-resumed-run-blames-sound-suppliers.md), part of 2033, and [2035](bugs/2035-a-pause-does-not-stop-a-quick-run.md).

## The design

The directory says that a batch *should* be paused. Each run's own log says that it *is*.

1. The master appends its `PLACES` record with `paused_at`, and drops the `Run` at once, so nothing follows the record.
2. Until it is saved, the master gives no status, and whoever asks waits as in a failover. So a run that is shown as paused has its final `saved_step`.
3. Only a saved record lets a master end the run's copies and give its seats back.
4. Any master that builds a run from such a record queues it for new places. The record that names those adds up the time, which forecasts and durations leave out.

A run that gives its places up for another reason, as when it stalls on seats that others want, writes the same record. It had the same bug at a takeover.

Every status that no `Run` gives comes from one function, `fill_from_log`. There had been three, and each knew a different part of the log.
The record also holds the notes that last, such as that the initial values did not settle, as only a `Run` can word them. So a master that inherits a run which should be paused builds it, and pauses it at once.

## Options

| Option | Why not |
| --- | --- |
| Wait for a moment with nothing unsaved, as before | A run at 15,000 steps a second, with sites 150 ms apart, never has one. It saved 228,000 more steps in 21 s. Now it saved none after the first status. |
| Record it in the directory | An entry for each run, in the log that all brokers replay, and in no order with the run's rows. |
| A kind of record of its own | Built first, and it passed the same tests. But a new kind needs a capability, and an older master that resumed the run would leave the record open, so it needed a rule for when it is void. An older master simply drops a field. |
| Store a whole status | A master without memory for the run cannot make one, so the way from the log is needed anyway. |
| A new `state`, `paused` | Released clients cannot decode it, and the manual says `queued`. |

## Older brokers

7361b0ec skips the fields, and treats the run as it always did.
A run that 7361b0ec has paused gets its record from its first new master.

## What remains

A run that is cancelled while it waits for memory or a table, and was never paused, lacks those notes. Loops' statistics live only in a master's memory, and start afresh after a pause as after a takeover.
