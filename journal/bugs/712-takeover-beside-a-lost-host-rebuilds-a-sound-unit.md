# 712. A takeover beside a lost host rebuilds a sound unit (open)

**How it showed.** `a` feeds `b`, and both have run past the step in which a third unit reports an error. The master and `a`'s host are killed. `recoveries` then lists `b` too, which has left
its sound host. No row was wrong, and the run failed at the right step. Found by a tester (a model) of the promises, in two tries of two.

**Cause.** A block's inputs can only be checked whole. `b` sends the new master a block that reaches past the failure, and the rebuilt `a` is fed only the steps before it. So `ExactRun.overshoots` has
`Run.tick` rebuild `b`'s stage. The fix of [112](112-takeover-rebuilt-a-sound-unit.md) covers only producers that can send their rows again.

**Cost.** A replay from step 0, in a run that is going to fail.

**Test.** `test_a_takeover_beside_a_lost_producer_rebuilds_no_reader_that_ran_past_a_failure` in `tests/master/test_corners.py`, for a chain and a loop. It is expected to fail.

**What was built.** In place of `Blame.rebuild`, `Run.tick` called a variant that also forgets the stage's unreleased rows and drops its successors and spoilt second copies, but keeps each working copy
whose turn has begun, and attaches it again as a new master would. That copy sends its rows in blocks of 1, 4, 16 and more steps, each with its digest. The blocks before the failure are checked
as any others, and the master asks again if one still reaches past it. Each round saves at least one step, and the protocol is the same.

- The test passed, and so did the tester's case on a fleet, once.
- In 142 simulated failing runs with chains, loops, crashes and further kills, 58 took that path. None rebuilt a sound unit, where 56 did before. All had lockstep's rows and failed at the same step in the same unit as before.
- 36 seeds of `sim.system` passed with that path forced 590 times. None of them reached it unforced.
- A run took up to 20 rounds, each of which sends a stage's unsaved rows again. On those cheap models that is slower than the replay: the mean time from the takeover to the end rose from 11.2 to 11.7 s.

**Why it is not in.** Time ran out with about 70% of `tests/master` and of `tests/sim` run, and a few hundred new seeds still to run. One of those tests failed on crowded cores, and its cause
is not known: `test_an_early_copy_gives_its_licence_to_a_unit_of_its_own_run` in `tests/master/test_repeats_fleet.py`. With `exits`, it failed in two tries of two with the fix
(in the second, the run ended `failed`), and passed its one try without. Two more tries without it, which shared one core, passed too, so the fix is the likelier cause. The fix changes how rows are forgotten and checked, which is too much to risk unverified for the price of a replay.

**Not built.** Cutting the block at the failure takes one round, but needs a new field in `Attach`: a cut at `held_step` would mix rows that the master holds with rows that it lacks.
Feeding `a` past the failure would stall the run if `a` cannot get that far.
