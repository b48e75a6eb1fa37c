# A snapshot's rows are confirmed from step 0

**Replaced in 0.7.0 by [two copies](two-copies.md).** This page says how it was before.

The choice below, to save rows before they are confirmed, was [later reversed](confirmed-rows.md).

## The problem

A model passed `convoy qualify`, and its owner set `exact_state`. Its saved state left out something that showed 800 steps
after a restore. The 64 replayed steps matched, so the run finished, with wrong rows. We had written that down as something
the promise "rests on". But promise 2 has no exceptions, and no test of any length can rule such a flaw out.

## Options

| Option | Verdict |
| --- | --- |
| Replay more steps after a restore | Moves the limit, and removes nothing. |
| No snapshots | Exact, but the run stands for the whole replay: 150 s for a 1 ms model at step 150,000. |
| Go on at once, and save nothing until a copy from step 0 agrees | The run stops after its 65,536 steps of credit, and `saved_step` stands just as long. |
| **Go on and save, while an audit from step 0 catches up, is compared, and takes over** | Chosen. The pause is as before, and the supplier pays the whole replay after all. |

So a snapshot now buys time, and no CPU.

## Details that mattered

- **The doubt is saved before the rows.** The places record lists each group's last confirmed step. Otherwise a new master
  would adopt doubtful rows as sound, and any replica would serve them.
- **Doubtful rows are withheld, not just wrong ones.** Until the audit is through, nobody knows which they are. `saved_step`
  still counts them, as it must never fall, and `confirmed_step` says where a result ends. A client waits 10 s for the two to meet.
- **Any failure waits for the audit too.** A unit may fail on another's wrong rows. With two doubtful groups, the first
  difference that is found need not be the earliest.
- **With one seat** there is no room for an audit. The restored copy then runs to the end, and gives its seat up.
- **One difference is not believed.** It may be the replaying host's fault, so a second copy must differ too.
- **A cancelled run keeps only its confirmed rows.** We weighed letting it finish its audit. But a cancellation must free places
  at once, also when the supplier is out.

## Moves no longer use snapshots

A move from a snapshot would swap a sound copy for a doubtful one, and so could fail a healthy run. It would also need the
same replay afterwards. We expected that to change little. On the fake clock, with groups of 8 ms a step, a new host went from
under 30 s to 63 s to get three groups. Six replays had shared its one core, each gaining 3 steps a second on its run.
Now a taker gets about 2 s of replay a core at a time, and a host's patience no longer starts afresh with each move.
A group whose replay would take over 10 s is not moved for load at all.

## A host's own trouble

The order of the guards in one `match` had decided what a failure meant, and "it failed at a step that the group has taken
before" came out as "does not repeat itself". So a busy licence server failed a run, even from a move's target. Now bad news is first
named (`copies/mishaps.py`), and then looked up by role (`copies/table.py`). A test reads from the table that no move or standby
can end a run. An error, crash or hang in a step that is confirmed is the host's trouble: other hosts are tried, for ever.
A restored copy's failure makes its snapshot a suspect, which is blamed only if a copy from step 0 gets past that step.

The price: a model that errs at random in replays now stalls its run, where it used to fail it. Status gives the reason.

## The rules in full

An open model with [`exact_state`](../docs/supplier.md#snapshots-or-replay) is asked for its state in a [sealed copy](../docs/fmus.md#scouts) of its worker. One that needs files, threads or another process for that gets no snapshots.
They also hold its floating-point modes, and the state of `rand`, `random`, `drand48` and Python's `random`, but no files.

Such a snapshot can go wrong at any later step, so **no row that rests on one is saved** until an **audit** has given it too. The audit
replays the group from step 0 beside the restored copy, and takes over when it has caught up; that is listed under `moves`. Until it has passed the step at which the host died, `saved_step` stands still, and a note says why.

No other group is fed a row that awaits its audit, so a loop across suppliers waits, without scouts. `computed_step` in
[status](../docs/cli.md#status) shows the last step that every unit has taken. If no host has room for the audit, the restored copy gives up its place to it.

A costly group's [second copy](../docs/architecture.md#computing-twice) is nearly level, so it serves as the audit, and the restored copy becomes the
second. That is what a snapshot gains: without one, the run must wait at its end for a new second copy, which starts at step 0.

`expected_recovery_s` in [status](../docs/cli.md#status) is the time from a host's death until the run saves again. It is too short where the other hosts' cores are full.

| Fault | Effect |
| --- | --- |
| A snapshot is missing or damaged | The older one is used, or else replay. |
| It restores wrongly, within the 64 or more steps that it repeats | The unit is replayed from step 0. |
| It goes wrong later | The audit differs. The group's unsaved rows are dropped, with those of its loop, and those units are replayed from step 0. |
| Either of those | That build gets no more snapshots. Export a mended one. |
| The model fails or crashes as it is asked for its state | That snapshot is left out, with a warning in the host's log. The unit goes on. |
| The vault is down, full, or silent for 3 s | No new snapshots, and a warning in the host's log. Recoveries go on by replay. |
| A host dies or pauses during an upload | No other snapshot is harmed, and later clean-ups remove its chunks. |
