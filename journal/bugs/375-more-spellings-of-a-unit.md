# 375: More everyday ways to name a unit were dropped

**How it showed.** Under `Motor speed [1/min]`, speeds ran as rad/s. `Slope in %` ran as rad, and `FTP-75 mph` as m/s.
Found by a tester (a model) of the clients.

**Cause.** `1/min`, `min-1`, `Upm`, `Grad` and `Prozent` were not known in titles. A unit of another quantity never
counted, and neither did one after any number.

**Fix.** Those spellings are known. Where a title names the column, `%` is a doubt beside an angle, degrees beside a
ratio or kelvin, and turns a minute beside Hz. The number of a name, and `0-100` before `%`, hide no unit.

Later, `foreign_units` added units written out in German, French, Spanish and Italian, such as `in Stundenkilometern` or
`en tr/min`, and `imperial units`. They only get a sheet refused, and convert nothing. `Units: US` no longer puts the times in µs.

**Cost.** Such titles need the unit in the column's heading. A unit after any other range still does not count, since
`20-30 °C` is an ordinary remark.

**Open in 0.5.0.** A title is free text. Under `US cycle`, one author's `speed` is in mph, and another's is in m/s as its
input is. The two files have the same bytes, and the second is the manual's reading, which is right today. Likewise a word that no
list has: `Speed in klicks` has the structure of `Speed in town`. A longer list narrows this, but only refusing every title would
end it. Refusing any unknown word after `Units:` or `values in` was weighed, and would refuse `Units: SI` and `values in red`.

**Test.** In `tests/scenario/read/tables/test_everyday_files.py`, by this bug's number. Two show what remains, and are expected to fail. The
bytes of the first are also in a test that passes, as the ordinary file.

**Closed in 0.6.0,** by [stated inputs](../stated-inputs.md). Titles are not read for columns' units. A column that states none is refused.
The test is now in `tests/scenario/read/tables/test_column_units.py`.
