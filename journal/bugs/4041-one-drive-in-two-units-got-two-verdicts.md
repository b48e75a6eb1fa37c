# 4041: One drive in two units got two verdicts

**How it showed.** A sweep's files had a column in km/h and in m/s, and a check said `max = 20`. 36 km/h broke the limit, and 10 m/s passed it.

**Cause.** A case's unit was compared with that of the vehicle's own file, and with nothing if that lacked the column.

**Fix.** The first case then stands in for the vehicle, so every column of a sweep has one unit to be compared with.

**Test.** In `tests/scenario/resolve/test_vehicle_units.py`, by this bug's number.
