# 5369: An opening after another unit's failure changes rows (open)

**Found** by the tester of the fixes to clocks. 0.7.0 has it too.

**How it shows.** A run fails at step 300. An upstream unit has run ahead, and turned open at step 320. 179 of the rows that the run keeps are on the host's clock, and wrong.

**Cause.** `Blame._open` defers an opening only if the plan has a stop, though a failure also ends a run.

**Fix.** None yet. It should count both, without bringing about 5368.

**Test.** `test_an_opening_after_another_units_failure_changes_no_row`, which is expected to fail.
