# 3530: A further column switched off the check of a sweep's units

**How it showed.** Found by a tester (a model) of recent fixes. A vehicle fed km/h through a factor. Its sweep had files in mph, and a figure on a column that the vehicle's file lacked. The model got 16.67 m/s for 60 mph.

**Cause.** The fix of 3441 took a file for a placeholder if anything in reading it was refused.

**Fix.** Such a file still states the units of the columns that it has. In a sheet, their values need not be sound.

**Cost.** The file is read once more. An MDF or MAT file is read once for each column.

**Test.** By this bug's number, in `tests/scenario/resolve/test_vehicle_units.py`.
