# 275: a library ahead on the search path went unnoticed

**How it showed.** Found by a tester (a model) of the hosts. A library was installed in an earlier folder of `LD_LIBRARY_PATH`. The platform stayed, even over a restart, and a rerun gave other bits.

**Cause.** `Footing.holds` looked only at the paths that the probe had found.

**Open.** No fix has been tried.

**Test.** `tests/host/test_platform_changes_fleet.py`.
