# 722. A formula's error passed as a String

**How it showed.** A failed lookup leaves `#N/A` in a sheet of cases. A number was refused for it, but a String parameter got that text. Suspected by a tester (a model) who read the code, and shown on a fleet by another.

**Cause.** A String takes any cell as it is written.

**Fix.** A cell that sets something is refused if it is spelled like a spreadsheet's error. It goes by the spelling, as a CSV file keeps no more.

**Cost.** A String such as `#STOP!` must be set in a grid or in Python.

**Test.** `test_a_formulas_error_is_no_text_for_a_parameter` in `tests/scenario/read/tables/test_models_units.py`.
