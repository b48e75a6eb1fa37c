# 280. A stopped unit inside a loop shows as running

**How it showed.** Found by a tester (a model) of the hosts. In a loop of two units that each have a process, one got SIGSTOP. The run was still `running` 20 s later.
A lone unit's run is `stalled`, and says why.

**Cause.** Probably that `Standstill` asks whether the worker is stopped, and not the processes of its units (`fmi/apart.py`).

**Open.** No fix was tried.

**Test.** `tests/host/test_stopped_units_fleet.py`, expected to fail.
