# 376: Letter case chose another variable

**How it showed.** A sheet's `a.M` set the mass `m`, though the model has an input `M`. A missing column `T` was fed the
times of `t`. Found by a tester (a model) of the clients.

**Cause.** A heading was respelled unless a parameter had exactly its name. Columns are found in any letter case.

**Fix.** A name that any variable has exactly is not respelled. `T` and `t` are never one column.

**Cost.** None known.

**Test.** In `tests/scenario/read/tables/test_everyday_files.py`, by this bug's number.
