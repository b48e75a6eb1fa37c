# 5902: An outvoted row left its reader on its host's clock (fixed)

**Found** by a tester of [the rule for openings](../when-an-opening-counts.md).

**How it showed.** A faulty host gave a row that made its reader start a program. The row was outvoted, but the reader kept its host's clock, and the run finished with 179 wrong cells.

**Cause.** An opening counted on inputs that one copy had given, and taking rows back takes no clock back.

**Fix.** It counts only once two copies have given all the rows that feed the unit. A group that may have only one instance is not waited for, as its second copy comes after the last step.

**Not taken.** Undoing the clock with the rows. The replay on the new clock can itself take the wrong row back, before anything has shown that it was wrong.

**Cost.** A chain of units that all turn open takes two or three seconds for each: see that page.

**Test.** `test_a_wrong_row_turns_no_reader_open`.
