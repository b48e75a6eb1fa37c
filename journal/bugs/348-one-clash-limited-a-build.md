# 348: one clash over a port limited all later runs of a build

**How it showed.** A model binds a fixed port only with some parameters. Once two such runs had met, a run that bound no port stalled for as long as another had it.
Found by a model that read the code of [fixed ports](../fixed-ports.md), before any release had it.

**Cause.** The nursery remembered a clash by build, and each later worker of that build locked the port first.

**Fix.** It remembers the last 1,024 clashes, each for one unit of one run.

**Cost.** Each such run is ended once on a host before it waits.

**Test.** `test_a_clash_limits_no_later_run_that_needs_no_port` in `tests/host/sandbox/test_real_ports.py`.
