# 5580: The reference joined rows from two clocks (fixed)

**Found** by reading, during the fix of 5370.

**How it showed.** A model's rows follow its clock, and it turns open at step 5. `convoy reference --once` gave row 1 on the run's clock and the others on the machine's, and exited with 0.

**Cause.** A scenario that begins again skips the rows that it has given, and nothing compared them.

**Fix.** It compares their checksum, and fails if that differs, as a run does whose saved rows are contradicted.

**Cost.** A CRC of the rows.

**Test.** `test_the_reference_joins_no_rows_from_two_clocks`.
