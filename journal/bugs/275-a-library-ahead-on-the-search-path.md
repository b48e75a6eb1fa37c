# 275: a library ahead on the search path went unnoticed

**How it showed.** Found by a tester (a model) of the hosts. A library was installed in an earlier folder of `LD_LIBRARY_PATH`. The platform stayed, even over a restart, and a rerun gave other bits.

**Cause.** `Footing.holds` looked only at the paths that the probe had found.

**Fix.** A footing also watches each library's names in every folder of `LD_LIBRARY_PATH`, and the loader's cache. So `ldconfig` has every model that
uses a library of the host probed again, and off offer meanwhile.

**What remains.** By reading: a new file in a folder that only an `RPATH` names, or in a `glibc-hwcaps` subfolder.

**Test.** `tests/host/test_platform_changes_fleet.py`.
