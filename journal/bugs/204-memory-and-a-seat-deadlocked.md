# A broker's death deadlocked a batch between memory and a seat

**How it showed.** Found by a tester (a model) of the limits. Nine runs of 775 MB by estimate shared one seat. The master of the
one that was starting was killed. All nine stayed `queued` for ever, also once that broker was back.

**Cause.** A run without rows counted as new, so its heir queued it for room. Its copy kept the seat, as only a run that is built
releases strays. The runs that had the room waited for that seat, and gave way only to other batches.

**Fix.** No run that waits behind idle ones holds a place. One whose log names places ranks as under way, so any idle run gives way
to it, and it keeps its started models. One whose log names none has its strays released (`Held.epoch_if_placeless`). A run under
way that lacks a seat is idle as well: see [202](202-stalled-runs-kept-the-memory.md).

**Cost.** A starting run that is taken over may use the half budget that is kept for runs under way.

**Test.** `tests/broker/runs/test_memory_budget.py::test_a_run_that_takes_the_only_seat_as_its_master_dies_blocks_no_other`, with its places
saved and not.
