# 246: a model's detached solver outlived `fleet kill` and `fleet down`

**How it showed.** A solver that had left its session kept the only floating licence after its host was killed, so the supplier's other host could
not rebuild the unit. Found by a tester (a model) of rows.

**Cause.** A host's agent and nursery each end such programs when the other dies. A fleet kills both at once, and finds a node's processes by
session and descent, which the solver had left.

**Fix.** Once a host's processes are gone, `fleet/processes.py` ends those that bear its workers' mark (`fmi/offspring.py`).

**Cost.** One more look through the processes for each host that is killed.

**What remains.** Outside a fleet, whoever kills agent and nursery together must end the rest, as systemd does for a unit; else the next start
of the agent does. A program that a probe detached has another mark, and is the subject of [301](301-a-probes-solver-outlived-its-host.md).
A program that is left keeps its ports ([301](301-a-probes-solver-outlived-its-host.md)).

**Test.** `test_nor_a_host_of_a_fleet_whose_processes_are_all_killed_at_once` in `tests/host/sandbox/test_child_programs.py`.
