# 711. More units were missed in a sheet's name

**How it showed.** On a sheet called `Time_in_min`, a run went 60 times too fast. `Temp_in_C` fed 20 K, and `Flow in kg-h` fed kg/s. Found by a tester (a model) of the fix of [650](650-units-as-a-sheets-name-spells-them.md), on a fleet.

**Cause.** That fix kept the last underscore before a unit, so `in` no longer announced a unit that is also a word, and `km_per_h` fell apart. And it gave a slash only to km/h and m/s.

**Fix.** The name is read both ways, with that underscore and with a space. Every known rate gets its slash.

Further testers (models) found `FTP_75_mph` missed, and `Speed_in_m_per_s` refused as if its times were in ms. Both are mended.

**Cost.** Such sheets are refused until their columns' headings have units. So are some that only seem to name one, such as `T_in_min` for an inlet's minimum, or `AEB_50_kph`: bug 370.

**What remains.** As in a title, a unit right after a number belongs to that number, so `WLTP class 3 km-h` names none. Nor does a unit that is also a word, unless it is announced, as in `cycle_knots`. Both are part of bug 375.

**Test.** Further cases of `test_a_sheets_name_counts_as_a_title` and `test_other_names_of_sheets_pass` in `tests/scenario/read/tables/test_cell_notes.py`.
