# 5903: A stop that only a wrong row met released held rows (fixed)

**Found** by a tester of [the rule for openings](../when-an-opening-counts.md).

**How it showed.** Rows were held for an opening. A faulty host gave a row that met a stop, and was outvoted. The run then failed as not repeating itself, with 128 rows saved on the lost clock.

**Cause.** One copy's row was enough to show that the run ended before the opening.

**Fix.** A stop or a failure releases the rows only once two copies of every group have given them all.

**Test.** `test_a_stop_that_only_a_wrong_row_meets_releases_no_row`.
