# 274: a library that a model opens was in no platform after an unusual probe

**How it showed.** Found by a tester (a model) of the hosts. A model that needs a stop time, a parameter or certain inputs opened a library by itself. After that library's update the platform stayed, and a rerun gave other bits.

**Cause.** `qualify.probe` dropped the loaded libraries together with the rows, unless the probe went as usual.

**Open.** No fix has been tried.

**Test.** `tests/host/test_platform_changes_fleet.py`.
