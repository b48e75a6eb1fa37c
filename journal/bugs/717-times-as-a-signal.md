# 717. A table's times lost their unit as a signal

**How it showed.** With `time_unit = "ms"`, a connection from `cycle.time` gave an input in seconds 0, 1000 and 2000 at 0, 1 and 2 s. Found by a tester (a model) of the clients, on a fleet.
Its test showed the same for an MDF master with no unit, and for plain seconds into an input in ms.

**Cause.** `time_unit` and the default of seconds reached only the times. As a signal the column had no unit, so it was taken in its input's.

**Fix.** The signal gets `time_unit`, so it is checked and converted like any other. Without that key, a sheet's plain times are refused for an input in another unit of time, and an MDF file's are in seconds.

**Cost.** Such a connection needs a `factor`, or else `convert` with `time_unit` or a unit in its heading. The refusal of plain times speaks of an "s" in the header's line, which is only the default.

**Tests.** `tests/scenario/read/tables/test_times_as_signals.py`.
