# 5358: An inherited `range` feeds a row of totals (open)

**Found** by the tester of the fixes to scenarios. 0.7.0 has it too.

**How it shows.** A base's range was written for a longer file. A variant's shorter one ends with its sums, which the model gets as a sample. Without the range it is refused.

**Cause.** `last_row.doubt` is silent if the range has a last line, though this file does not reach it.

**Fix.** None yet. An inherited range should end no doubt.

**Test.** `test_a_range_makes_no_sample_of_another_files_totals`, which is expected to fail.
