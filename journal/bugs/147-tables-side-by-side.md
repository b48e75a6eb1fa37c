# 147: two tables of cases side by side were merged

**How it showed.** Under `name,pack.T0,,name,pack.soc0`, four cases ran as two, each with the settings of both tables.
Found by a tester (a model) of the clients.

**Cause.** The second column of names passed as a label.

**Fix.** A later column of names, with a setting after it, is refused if it repeats the first one's heading or follows a
column without one. If it repeats the names too, the rows are the same cases, and are read.

Under any other heading, such as `Variante`, the names are now known by their structure: the column follows an empty one,
lies between settings, and gives each row a new text of its own. That also holds if the first table has no `name`.

**Cost.** A label in just that place, with no text twice, needs `labels = [...]`, as the message says.

**Open in 0.5.0.** A second table without names: `name,pack.T0,,pack.soc0`. Byte for byte, this is also one table
whose author set two groups of settings apart, and that is read rightly today. A second table that is longer is refused,
as its last rows have no name. A shorter one equals cells left empty to keep the vehicle's value. The manual states the
rule: a row is one case across the whole sheet.

**Test.** `test_two_tables_of_cases_side_by_side_are_not_merged` in `tests/scenario/read/tables/test_nothing_dropped.py`, and those
after it. The last shows what remains, and is expected to fail.
`test_the_same_bytes_are_also_ordinary_files` in `tests/scenario/read/tables/test_everyday_files.py` has the ordinary reading of such a file, which any
fix would have to break.

**Closed in 0.6.0,** by [stated inputs](../stated-inputs.md). A column without a heading parts a sheet into blocks, and cases in several need a `range`.
The test is now in `tests/scenario/read/test_case_sheets.py`.
