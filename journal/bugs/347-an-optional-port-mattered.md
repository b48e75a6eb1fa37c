# 347: a port that a probe did without can matter in a run

**Fixed in 0.6.0** by [namespaces](../own-namespaces.md). Each instance has its own network, and no call is watched.
`tests/host/sandbox/test_fixed_ports.py` replaces the tests named below. The rest describes 0.5.0.

**How it showed.** A model goes on if its port is in use, and needs that only with other than its default parameters. Beside another instance, it finishes with other rows.
Found by a model that read the code of [fixed ports](../fixed-ports.md).

**Cause.** Such a model was told that its port is in use, so that one with a port for a debugger is not limited ([302](302-an-optional-port-stalled-a-run.md)). It was ended only if it then connected there.

**Fix.** No instance learns that another run has its port. A host gives such a port to one run at a time, in the order of its queue (`host/places.py`), and an instance waits for it before it is loaded,
for the sake of the machine's other agents ([470](470-a-port-was-said-to-be-in-use.md)). That holds for a model that would take another port too, as a probe says nothing of what it does there with other parameters.
The scenarios of `convoy reference` take turns likewise.

**Cost.** Runs of a model with a port for a debugger, or one that looks for a free port from a fixed number up, no longer run side by side on a machine, and get no early second copy.
Agents on one machine share no queue: 12 short runs with two such ports took 2.5 s on one agent, and 34 s on three.

**What remains.** Of two units of one run on one machine, one is told. If that matters, its rows are those of a plain loop at best, and depend on where the units were placed.
No rule serves both this and 302: the two models make the same calls, and the same in a probe, and the units must live at once.

| Considered | Why not |
| --- | --- |
| Telling only a unit that has the probe's parameters | Inputs can make the port matter as well. And it fails every run that sets a parameter of two units with a debugger's port. |
| Letting the `bind` seem to succeed | It is a [stand-in](../fixed-ports.md), which nobody outside can call. |
| Giving the port to the other unit in the second computation | It would show the fault for two units, but not for three. |

**Tests.** `test_a_port_that_the_probe_did_without_may_matter_with_other_parameters` in `tests/host/sandbox/test_sockets_as_usual.py`. The one after it shows what remains, and is expected to fail.
`test_runs_of_models_with_optional_ports_take_turns_and_all_finish` and the one after it, in `tests/host/sandbox/test_real_ports.py`.
