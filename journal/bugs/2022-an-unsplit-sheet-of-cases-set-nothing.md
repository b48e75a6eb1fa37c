# 2022: An unsplit sheet of cases set nothing

**How it showed.** A workbook had `name, a.p` and `hot, 60` all in column A. That became a label, and every case ran and passed with the vehicle's value. So did the text `name stop`. Found by a review of 7361b0ec with directed tests.

**Cause.** Only the start of a heading was held against the settings' names, and a sheet needed no setting at all.

**Fix.** A sheet in which no case sets anything is refused. That alone would miss an unsplit column beside a sound one, so a heading is also refused, until it is declared a label, if:

- one of its words is a dotted setting, or a setting's "unit" is another setting
- its cells hold numbers, and it has the word `stop` or `step`, or a separator that every cell has too.

`sheet`, `decimal` and `labels` without `cases` had no effect either, and are refused.

**Cost.** A sheet of names alone no longer makes so many equal runs. Four tests of labels used sheets that set nothing, and gained a column.

**Test.** In `tests/scenario/read/test_case_sheets.py`, by this bug's number.
