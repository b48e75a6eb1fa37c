# 304: a new build's probe talked to the solver of a run

**How it showed.** A model starts its solver, and tries to connect until that answers. A new build came during a run. The probe's steps went to the run's solver, so the run
saved wrong rows and failed. With a solver that is slow to listen, the build was offered with no limit, and a run finished with another's values. Found by a tester (a model) of the fix of [241](241-fixed-ports.md).

**Cause.** The probe holds back only `bind`, which is in the solver's process. The model goes on, and connects.

**Open.** No fix was tried.

**Test.** `test_the_probe_of_a_new_build_leaves_the_solver_of_a_run_alone` in `tests/host/test_fixed_ports.py`, expected to fail.
