# 5209: `--set` refused a version that looks like a number

**Found** by a tester of scenarios and results.

**How it showed.** `--set units.a.version=1.10` was refused as the number 1.1.

**Cause.** A value was parsed before its key was known.

**Fix.** A version, a file, a sheet and a time column keep their text.

**Cost.** None.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
