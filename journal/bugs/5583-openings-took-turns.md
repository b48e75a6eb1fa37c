# 5583: Units that turned open in one step took turns (fixed)

**Found** by a tester of the fix of 5369, which caused it. No release has it.

**How it showed.** A chain of 16 groups that all turn open at step 50 took 37 s for 11 s. With 12 at step 4,000, it was 41 s for 15 s.

**Cause.** A deferred opening is a failure, and `ExactRun.failure` gives one at a time. Each took the whole run back, or waited for the replays of all earlier groups.

**Since then** [every opening waits](../when-an-opening-counts.md), so groups take turns again, though none begins another again.

**Fix.** That of [5582](5582-an-opening-beside-a-slow-unit.md): in a run with no stop, each group replays at once, and alone.

**Test.** `test_an_opening_begins_no_other_group_again`.
