# 712. A takeover beside a lost host rebuilds a sound unit

**How it showed.** `a` feeds `b`, and both have run past the step in which a third unit reports an error. The master and `a`'s host are killed. `recoveries` then lists `b` too, which has left
its sound host. No row was wrong, and the run failed at the right step. Found by a tester (a model) of the promises, in two tries of two.

**Cause.** A block's inputs can only be checked whole. `b` sends the new master a block that reaches past the failure, and the rebuilt `a` is fed only the steps before it. So `ExactRun.overshoots` had
`Run.tick` rebuild `b`'s stage. The fix of [112](112-takeover-rebuilt-a-sound-unit.md) covers only producers that can send their rows again.

**Fix.** `Blame.ask_again` forgets the stage's unreleased rows, keeps its working copies, and attaches them again as a new master would. `Attach.failed_step` has each send that step's row
in a block of its own. The blocks before it are then checked as any others. A stage with a difference that awaits its verdict is still rebuilt.

**Cost.** One field in `Attach`. A stage's unsaved rows are sent once more, in place of a replay from step 0.

**Tests.** `test_a_takeover_beside_a_lost_producer_rebuilds_no_reader_that_ran_past_a_failure` in `tests/master/test_corners.py`, for a chain and a loop. Also, once:

- 80 variants of it, with other steps, early second copies and up to two further takeovers. 32 took the new path, at most twice each. None rebuilt a sound unit, and all had lockstep's rows.
- 30 seeds of `sim.system`, with that path forced about 400 times. All passed.

**What was tried before.** The same without the field, relying on blocks of 1, 4, 16 and more steps. That took up to 20 rounds, which for cheap models was slower than the replay.
It was left out when `test_an_early_copy_gives_its_licence_to_a_unit_of_its_own_run` failed twice beside it, for no known cause. That test passes with this fix.

**Not built.** A cut at `held_step` would mix rows that the master holds with rows that it lacks. Feeding `a` past the failure would stall the run if `a` cannot get that far.
