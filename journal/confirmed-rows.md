# Only confirmed rows are saved

**Replaced in 0.7.0 by [two copies](two-copies.md).** This page says how it was before.

[Confirming snapshots](confirming-snapshots.md) chose to save a restored copy's rows at once, and to withhold them from results
until an audit had given them too. That made `saved_step` say less than promise 1 does ([bug 7](bugs/007-unconfirmed-rows-were-saved.md)).

## Options

| Option | Verdict |
| --- | --- |
| Let a cancelled run finish its audit | Mends one symptom. A wrong row is still saved, and a cancellation must free places at once. |
| Cut wrong rows from the log | `saved_step` would fall, and every replica would need a second kind of write. |
| **Release a row only once it is checked and confirmed** | Chosen. An audit's difference then lies in rows that never left their stage, and the rewind that undoes a lying scout undoes it too. |

The log's format stays. The price is that `saved_step` stands still for the whole replay from step 0.

## Who may step on an unconfirmed row

Later stages read only released rows, so they are safe. A loop's groups read each other's rows before those are released.

| Option | Verdict |
| --- | --- |
| Every loop goes on | A supplier that agreed to nothing gets wrong inputs because another vouched wrongly. `--no-scouts` would not keep guesses from models. |
| **Every loop waits** | Keeps promise 3 outright. But a snapshot would then shorten no run at all: outside a loop the audit is as slow as the restored copy. |
| The others go on as scouts | A scout starts from its real unit's state in each round, so its window would have to span the whole audit. |
| A loop goes on only if all its suppliers and the customer allow scouts | Chosen at first: they have accepted that real units step on rows which are compared afterwards. |

That first choice broke promise 3. On a fleet, with a snapshot that went wrong at step 14,500 of 17,000, a reader in a loop with scouts took
2,451 steps on wrong inputs, and a tester later got 4,999 ([bug 157](bugs/157-flawed-snapshot-misled-a-scouted-loop.md)). Once a costly group had
[a second copy that trails it](computing-twice.md), the audit was nearly level, waiting cost little, and the exception was removed.

Where a snapshot gains nothing it is still restored. That costs CPU, and keeps one path for all recoveries.

## Whose fault a difference is

We first meant to bar the build as soon as the audit differed. But the audit's host may be at fault, or the model may not repeat
itself, and after the rewind nothing would be left to compare with. Auditing twice before the rewind costs three replays.
Instead both rows' fingerprints are kept, and the rebuilt group, which must replay anyway, gives a third row:

| The third row equals | Verdict |
| --- | --- |
| The audit's | The snapshot was flawed. Its build gets no more. |
| The restored copy's | The audit was outvoted. A note keeps its host and step. |
| Neither | The model does not repeat itself, and the run fails. But if another group of the loop was unconfirmed before that step, the inputs may have changed, and there is only a note. |

Such a rewind does not blame the scouts, and is not one of the three that fail a run. Nor is one that follows a restored copy's
replacement, as after a takeover, when only the digests of the loop's other groups show the flaw.

After a rewind no group of the loop restores a snapshot. At first they did, and a second flawed one went wrong in the same step.

## No room for an audit

The restored copy used to run to the last step and then give up its seat. It now meets the limit on unsaved steps first, or in a
waiting loop takes one step. So it gives up its place at that limit, when no host is left to ask, or after three audits were lost.
In a chaos run with limited seats, a host that was cut off and two takeovers, `saved_step` stood for 23 s after a restore.
