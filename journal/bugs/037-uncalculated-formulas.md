# Formulas that were never calculated were read as 0

**How it showed.** A cycle whose speeds were formulas, written by a program, ran at standstill.
Found by the directed tests of 0.4.0.

**Cause.** Programs that cannot calculate save 0 with each formula, and mark the workbook for calculation. The mark was not read.

**Fix.** With `fullCalcOnLoad`, `calcCompleted="0"` or manual calculation without `calcOnSave`, a formula's cells are refused
where they are used, including those that an array formula fills. The attributes come from the XML, since openpyxl reports
`fullCalcOnLoad` as true when it is absent.

**Cost.** A marked workbook whose saved values happen to be right is refused too; nothing tells them from stale ones. Placeholders
that a spreadsheet saved again without recalculating carry no mark, and cannot be seen.

**Test.** `test_a_formula_that_awaits_calculation_is_refused_where_it_is_used` in `tests/scenario/read/tables/test_workbooks.py`.
