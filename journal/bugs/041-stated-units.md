# Units above the header, in comments and in `time_unit` were dropped

**How it showed.** Under the title `speed in mph`, 10 reached an input as 10 m/s. Times said to be in ms ran as seconds.
Found by the directed tests of 0.4.0.

**Cause.** Only a bare row of units next to the header was read. MDF files ignored `time_unit`, and cells of hours and minutes
ignored their heading.

**Fix.** `titles.py` reads every title, comment and skipped row. A row of units is used wherever it lies. A unit in running text
is never used, as `converted from mph` would then be a guess. It travels with the column, and is refused if it is another unit of
the input's quantity. For times and for cases the client decides alone. Refusing every title with a unit was rejected, since
`Cycle at 20 °C` and `speed in m/s` are harmless.

**Cost.** A title whose unit is about something else of the same quantity is refused until the heading has its unit. A unit that
Convoy has never heard of counts only in square brackets or with a slash, after the column's name.

Samples saved again in many ways, and read before and after the fixes of 36 to 46 and 54 to 57, gave the same outcome for every variant:

| Sample | Variants | As the clean file | Refused | Other |
| --- | --- | --- | --- | --- |
| Table, CSV | 63 | 48 | 13 | 2 |
| Table, workbook | 53 | 40 | 11 | 2 |
| Cases, CSV | 63 | 31 | 6 | 26 |
| Cases, workbook | 53 | 24 | 5 | 24 |
| SSD | 9 | 8 | 1 | 0 |

The first SSD sample had a `LinearTransformation` and no units, and is now refused offline on purpose ([054](054-ssp-values.md)).
The row is for the same file with `suppressUnitConversion`.

The readers' output was compared before any model saw it. So the others are changes made on purpose, another spelling or order of
the same values, text that is refused once the parameter's type is known, and one failure of the comparing script to print in an
ASCII locale.

**Test.** `tests/scenario/read/tables/test_nothing_dropped.py`, and `test_hours_and_minutes_do_not_pass_as_minutes_and_seconds` and
`test_a_key_that_a_measurement_contradicts_is_refused` in `tests/scenario/read/tables/test_workbooks.py`.
