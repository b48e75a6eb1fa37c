# 2018: An array became one number, and a comment a case

**How it showed.** The cell `100 200`, as FMPy writes an array, fed 100200. In a sheet of cases, `# cold, then hot` became a case with a label. Found by a review of 7361b0ec with directed tests.

**Cause.** A space always grouped thousands. A row with `# ` was a case whenever it filled a second cell, or its first column held no names.

**Fix.** A number with a plain space needs `decimal` in a comma-separated file, and in any column whose cells all have as many spaces. Other columns prove by their uneven cells that they hold no array.
A row that starts with `# ` is a comment if it has one cell, and is otherwise refused. Only names such as `# 2` are still cases.

**Cost.** Some sound tables need the line `decimal = "."`. With that line, `100 200` is one number.

**Test.** In `test_meant_times.py` and `test_case_sheets.py` under `tests/scenario/read`, by this bug's number.
