# 304: a new build's probe talked to the solver of a run

**How it showed.** A model starts its solver, and tries to connect until that answers. A new build came during a run. The probe's steps went to the run's solver, so the run
saved wrong rows and failed. With a solver that is slow to listen, the build was offered with no limit, and a run finished with another's values. Found by a tester (a model) of the fix of [241](241-fixed-ports.md).

**Cause.** The probe holds back only `bind`, which is in the solver's process. The model goes on, and connects.

**Fix.** The probe sees `connect` too. One to a loopback port or abstract socket whose lock another instance holds waits for that lock, as a `bind` does.
This also covers a model that connects before it starts its solver, and `convoy host check` beside a run.

The other option was for a new build to inherit its predecessor's addresses. That misses other models and other agents, and limits a build that has given up its port.

**Cost.** Each `connect` of a trial goes through its parent. The probe of such a build waits for the run, for up to `hang_timeout_s`.

**Second fix.** A `sendto` was not seen, nor a `connect` to one of the machine's other addresses held back. Now each call of a trial that names an address of this machine is
[held back](../fixed-ports.md) from another instance's port.

**Tests.** `test_the_probe_of_a_new_build_leaves_the_solver_of_a_run_alone` in `tests/host/sandbox/test_fixed_ports.py`, and `tests/fmi/sandbox/test_switchboard.py`.
