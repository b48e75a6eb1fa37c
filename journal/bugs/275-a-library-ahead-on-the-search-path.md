# 275: a library ahead on the search path went unnoticed

**How it showed.** Found by a tester (a model) of the hosts. A library was installed in an earlier folder of `LD_LIBRARY_PATH`. The platform stayed, even over a restart, and a rerun gave other bits.

**Cause.** `Footing.holds` looked only at the paths that the probe had found.

**Fix.** The loader is asked where it looks (`LD_DEBUG=libs`, with a library that does not exist). A footing watches each library's names in those folders,
the folders that do not exist yet, and the loader's cache. So an `ldconfig` that changes the cache has every model that uses a library of the host probed
again, and off offer meanwhile.

**What failed.** The first fix read only `LD_LIBRARY_PATH`, and missed an `RPATH` and `glibc-hwcaps`. Judging a worker's mappings by their names was rejected:
a model may open libraries of one name from several folders, by a parameter, and would then never start.

**What no platform shows.** A new file in a folder that only the `RPATH` of an opened library names. A rerun then [fails if it differs](../checking-reruns.md).

**Test.** `tests/host/models/test_platform_changes_fleet.py`.
