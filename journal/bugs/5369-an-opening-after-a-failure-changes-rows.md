# 5369: An opening after another unit's failure changes rows (fixed)

**Found** by the tester of the fixes to clocks. 0.7.0 has it too.

**How it shows.** A run fails at step 300. An upstream unit has run ahead, and turned open at step 320. 179 of the rows that the run keeps are on the host's clock, and wrong.

**Cause.** `Blame._open` defers an opening only if the plan has a stop, though a failure also ends a run.

**Fix.** Every opening is deferred, in any run, as a failure is.

**Not taken.** Deleting `withholds_rows` too. Rows before the opening would then always be saved on the run's clock, and every run whose rows follow the clock would fail (bug 5368). Its 10 s decide only whether such a run finishes or fails.

**Cost.** An opening before the first stored step begins the whole run again, and not just its group. A later one waits until all groups have come so far, and until those rows are saved, unless all are drafts.

**A wrong first version** also took back drafts. A slow run with one seat then lost all its work at each opening, which seed 7000004 of `sim.system` showed.

**Test.** `test_an_opening_after_another_units_failure_changes_no_row` and `test_turning_open_after_a_failure_does_not_count`.
