# 157: with scouts, a flawed snapshot fed another supplier's unit

**How it showed.** After one host's death a real unit took 4,999 steps on wrong inputs. None was saved. Found by a tester (a model) of the core.

**Cause.** The fix of [bug 7](007-unconfirmed-rows-were-saved.md) let a loop with scouts step on rows that awaited their audit, so that a snapshot would shorten something.

**Fix.** No group is fed such a row, and a loop's scouts are recalled while any of its copies rests on a snapshot. The simulator's checker no longer excuses these steps.

**Cost.** Such a loop waits for the audit. That is short where a second copy trails the run.

**Test.** `test_a_flawed_snapshot_misleads_no_unit_of_a_loop_with_scouts` in `tests/master/test_restores.py`.
