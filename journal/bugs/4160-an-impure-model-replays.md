# 4160: A model that is not pure replays from step 0 (open, and narrowed)

**Found** in records of fleets under faults.

**How it shows.** A group that is not pure loses its last copy that began at step 0: by a pause, by two deaths, or by one if it has one seat. Its run saves nothing until a new copy has replayed.

**Narrowed.** Its second copy often replayed too, as its snapshot had been taken on the host that the working copy now got. [Each line now stays on its host](4801-a-pause-can-cost-a-pure-unit-a-replay.md), so one replay is all.

**Tried.** [`impure_snapshots_lead.py`](../experiments/impure_snapshots_lead.py) pauses a loop at step 700, under three rules. A flawed snapshot lacks something that the model needs only at step 1,500.

| Rule | With sound snapshots | With flawed ones |
| --- | --- | --- |
| A replay leads, as now | Right | Right |
| A snapshot leads, and a replay confirms its rows | Right, and no row is saved before the replay has got there | Right in the end. But the other supplier's unit steps on a wrong row, against promise 3, and the whole run is taken back. |
| Both copies go on from snapshots | Right, with no replay | **Finishes with a wrong row.** Both lack the same thing, so they agree. |

Such a model is easy to write by mistake. That of `tests/promises/test_snapshots_are_confirmed.py` passes every check, and counts one too many from step 9,000 if it has been restored. A `static` counter that `fmi2GetFMUstate` leaves out does the same.

**Why one replay must stay.** Nothing can show that such a snapshot is whole, so one of a row's two computations must have begun at step 0. The way out is for more models to be [pure](../../docs/snapshots.md#restoring).
With one seat the replay costs no further CPU if the model has snapshots: it is the second computation, which was due anyway.

**Tests.** `test_only_one_does_if_the_model_is_not_pure`, and `test_with_one_seat_a_late_death_costs_no_wait_for_a_replay`, which is expected to fail.
