# 683. A unit in a sheet's name, or within the time's note, was dropped

**How it showed.** Minutes ran as seconds under a heading `time` whose note said `elapsed minutes` or `decimal hours`. On a sheet called `Speed in mph`, 60 mph ran as 60 m/s.
Found by a tester (a model) of the clients.

**Cause.** A unit that is also a word counted only at the start of a note's line (508). A sheet's name was never read.

**Fix.** In the note on the time's heading, `minutes` and `hours` count anywhere, unless a number or the like comes before them. A sheet's name of more than one letter counts as a title.

**Cost.** A column with no unit is refused, until its heading has one, if such a note or name is about something else.

**Since then.** A data validation's prompt is read too (bug 2429).

**Test.** In `tests/scenario/read/tables/test_cell_notes.py`, by this bug's number.
