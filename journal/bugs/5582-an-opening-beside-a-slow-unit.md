# 5582: An opening beside a slow unit failed a sound run (fixed)

**Found** by a tester of the fix of 5369, which caused it. No release has it.

**How it showed.** A unit whose rows follow its clock turns open at step 300, and its reader takes 40 ms a step. With no fault and no stop, the run failed as not repeating itself, and served 178 wrong rows.

**Cause.** Every opening waited for all groups to reach it. `Blame.withholds_rows` gives up after 10 s, so rows were saved on a clock that was about to be lost, and the replay contradicted them.

**Fix.** In a run with no stop, an opening counts at once again, unless a unit is known to have failed by that step.

**Not taken.** Withholding for longer. A run must store rows to get further, and a new master would save those drafts, as it knows of no opening.

**Cost.** [5369](5369-an-opening-after-a-failure-changes-rows.md) is open again, for a unit that turns open before the failure is known. Runs with stops are as before ([5585](5585-a-run-with-stops-defers-its-openings.md)).

**Test.** `test_a_slow_reader_saves_no_row_on_a_clock_that_is_lost`.
