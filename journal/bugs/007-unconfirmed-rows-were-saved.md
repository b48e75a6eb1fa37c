# 7: rows that rested on an unconfirmed snapshot were saved

**How it showed.** With `exact_state`, a run cancelled after a restore had `saved_step` 19,723 and 15,858 rows, for good. A snapshot
that went wrong late saved 3,001 wrong steps and failed a healthy run. Another supplier's unit took 2,000 steps on its rows.
Found by the directed tests of 0.4.0.

**Cause.** `ExactRun.check` released a row once its inputs were checked. Whether it was confirmed only limited what was served.

**Fix.** A row is released only once it is confirmed too, and no other group is fed it before then. An audit that differs
rewinds the stage, and a third copy says who was wrong. The audit's place is saved, so a takeover or a broken link does not begin it
again, and it gets the CPU of a replay that a run waits for. Status has `computed_step`. [The decision](../confirmed-rows.md) has the
options and the wrong turns.

Logs of 0.4.0 and earlier are read as before. A run of theirs that is under way saves no more until its saved rows are confirmed.

**Cost.** After a restore `saved_step` stands still until a copy from step 0 has caught up, which is soon only where a second
copy trails the run. A flawed one costs a second replay, of its whole loop.

**Tests.** `tests/master/test_restores.py`, `test_audits.py`, and on a fleet `tests/promises/test_snapshots_are_confirmed.py`.
