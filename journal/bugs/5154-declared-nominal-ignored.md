# A state's declared nominal was ignored

**How it showed.** In 0.7.0 a capacitor of 1 pF reached 1.128 V from a source of 1 V. A lower floor had since mended that model, but not smaller states.
Found by a tester of the solver.

**Cause.** Only the library was asked, and OpenModelica's answer 1 for each state.

**Fix.** The description's nominal stands in for an answer of 1.

**Cost.** None.

**Test.** `test_a_lag_has_the_accuracy_of_its_declared_nominal`, in `tests/fmi/run/test_solver_traces.py`.
