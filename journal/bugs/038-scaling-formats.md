# A number format that scales was half read

**How it showed.** 12000, shown as `12.0 kW`, became 12 MW.
Found by the directed tests of 0.4.0.

**Cause.** The unit was taken from the format's first section, and the comma that divides by a thousand was not.

**Fix.** `number_formats.py` reads every section. A used cell is refused if one scales, puts text among the digits, or if they
differ in unit. A unit before the number, in `[$...]` or followed by padding now counts.

**Cost.** Such a column must be reformatted. Formats that conditional formatting applies are not read.

**Test.** `test_a_format_that_shows_another_number_is_refused_where_it_is_used` in `tests/scenario/read/tables/test_workbooks.py`.
