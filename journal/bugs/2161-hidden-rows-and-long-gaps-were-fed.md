# 2161: Hidden rows and long gaps were fed

**How it showed.** Rows that a workbook hides or filters out were fed, or ran as cases. An MDF channel's invalid samples were bridged for any length. Found by a review of the documents of 7361b0ec.

**Cause.** Both were documented defaults, though the file leaves its author's meaning open.

**Fix.** A hidden row under the header is refused (see also 2325). More than ten missing samples in succession need `max_gap`, as any empty cell of a sheet does.
Refusing every missing sample was rejected, as loggers drop single ones all the time.

**Not changed.** A value still passes as it is where one model declares no unit. Nothing there says that the units differ.

**Cost.** Such files need one more line, which the refusal gives.

**Test.** In `test_workbooks.py` and `test_recordings.py` under `tests/scenario/read/tables`, by this bug's number.
