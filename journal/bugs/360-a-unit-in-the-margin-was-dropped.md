# 360: A unit beside or under a sheet's values was dropped

**How it showed.** Over the footnote `All temperatures in °C`, 40 ran as 40 K. So it did beside a column `unit`, or a
note next to the header, and a table's 72 km/h ran as 72 m/s. Found by a tester (a model) of the clients.

**Cause.** Only titles, and a table's rows without values, were searched for units.

**Fix.** `scenario/margins.py` gives the text of every unused column to the same search, and so does a row of cases that
holds only a phrase. Such a row that starts with `# ` is a comment, and no longer a run.

**Cost.** A label that names another unit of a plain number's quantity now needs the unit in that number's heading. In a
column that describes most rows, a unit counts only alone, in brackets or after `in`, so that `High rpm` passes. A
letter alone counts only under a heading such as `unit`. Only the first 200 different texts of a column are read. A
footnote without `# ` is still a case that changes nothing, as it looks like a baseline's name.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
