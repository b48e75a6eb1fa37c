# 3441: Swept tables in another unit than the vehicle's were fed unconverted

**How it showed.** Found by a tester (a model) of recent fixes. A vehicle fed a column in degC, with `offset = 273.15`, to an input with no unit. The sweep's files were all in degF, and the model got 287 and 341 for 263 and 293. A constant did the same if the sweep also set the unit's version or model.

**Cause.** The fix of 3174 took the vehicle's own unit only from constants, and only for cases with the vehicle's model and version. It runs on loading, which cannot see whether an input declares a unit.

**Fix.** A case carries the units that its sweep changed (`Scenario.vehicle_units`). The resolver refuses it if such a column reaches an input without `convert`, through a factor or offset or to an input with no unit, whatever the model.

**Cost.** One more field in a submitted scenario. The vehicle's own file is read once, even if every case replaces it. If it cannot be read it states no unit, as it may be a placeholder. A sweep that changes a model and the unit together is refused if that model declares none, or the connection has a factor: it needs a vehicle of its own.

**Test.** `tests/scenario/resolve/test_vehicle_units.py`.

**Other options.** Dropping the model from the key of the check on loading would refuse the sound sweep whose other model declares the other unit.
