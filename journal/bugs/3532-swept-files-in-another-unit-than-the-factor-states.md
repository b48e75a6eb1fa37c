# 3532: Swept files went through a factor that was written for another unit

**How it showed.** Found by a tester (a model) of recent fixes. A vehicle's column stated no unit, and had the factor for km/h. Its sweep's files were in mph, and the model got 16.67 m/s for 60 mph.

**Cause.** The fix of 3441 counted a unit as changed only if the vehicle stated one.

**Fix.** A unit where the vehicle states none is another unit too. That holds for connections, comparisons and limits alike, and replaces the special rule for a constant behind a factor. A key's digest leaves the changed units out, as they only lead to refusals, so it stays what the last release made.

**Cost.** Such a sweep is refused even if its unit is the one that was meant. The remedy is to state that unit in the vehicle.

**Test.** By this bug's number, in `tests/scenario/resolve/test_vehicle_units.py`.
