# 2066: a report lost its plots when the rows expired

**Fixed.** Found by a review of 7361b0ec with directed tests.

**How it showed.** After `retention --rows`, the HTML report had no plot of a broken check.

**Cause.** The figures that replace the rows were asked for without plots.

**Fix.** They are stored with plots, which are left out for those who do not ask. Plots of rows that have already expired cannot be had again.

**Cost.** One plot in the archive for each broken check.

**Test.** `test_a_report_keeps_its_plots_when_the_rows_expire` in `tests/broker/archive/test_failing_archives.py`.
