# A stage ran away, and spoilt the model for good

**How it showed.** A diode clamp was evaluated at 1e270, and had no derivatives from then on.
Found by a tester of the solver.

**Cause.** Only a stage that was not finite was refused.

**Fix.** A stage may move a state by twice the larger of its nominal and its largest size, or six times if it is stiff. Otherwise the substep is halved, down to 2⁻⁴⁴ of the step.

**Cost.** A few substeps for each doubling of a state's largest size beyond its nominal.

**Test.** `test_no_trial_runs_away`, `test_a_state_may_yet_go_far_beyond_its_nominal`, in `tests/fmi/run/test_solver_traces.py`.
