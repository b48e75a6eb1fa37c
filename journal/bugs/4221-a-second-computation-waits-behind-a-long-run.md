# 4221: A second computation waits behind a long run (open)

**How it shows.** A model has two hosts with one seat each. A short run takes its last step on one, while a long run holds the other. It finishes only after that one does.

**Cause.** Its rows need the other host's vote, and no run is put out of its seat for another.

| Not built | Why |
| --- | --- |
| Let its own host confirm it | A faulty host would confirm itself while a sound one is up. |
| Move the long run to the seat that has become free | Unless its model is pure, it replays from step 0, once for each short run. It has then been on both hosts, and needs two more replays. |

**Test.** `test_a_run_with_all_its_rows_does_not_lose_its_seat_to_a_later_run`, of which one case is expected to fail.
