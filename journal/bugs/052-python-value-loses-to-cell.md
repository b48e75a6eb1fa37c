# 52: a value set in Python lost to its sheet's cell

**How it showed.** `parameters={"mode": "sport"}` ran as the sheet's "eco".
Found by the directed tests of 0.4.0.

**Cause.** A cell's text was kept beside the parameters, and outlived the value that it belonged to.

**Fix.** The text is in the parameter's `Origin`, with a checksum of the value. A value that does not match is the code's, and wins under any of the variable's names.

**Cost.** `Unit.spelled` is gone. A submission's key from before the upgrade no longer matches a sweep that sets parameters.

**Test.** `test_what_code_sets_wins_over_a_sheets_cell` in `tests/scenario/resolve/test_assignment.py`.

**Set aside.** Wrapping the value with its spelling. Programs that read `unit.parameters` would have got wrappers instead of numbers.
