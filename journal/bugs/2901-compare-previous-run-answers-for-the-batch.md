# 2901: `compare previous RUN` answered for the whole batch

**How it showed.** A lead from a tester of the answers, which the test below confirmed. With `--exit-code`, another run's difference gave 1.

**Cause.** The command put the run's batch in its place.

**Fix.** A run is compared with its own partner in the batch before, as on the dashboard.

**Cost.** `before` and `after` in `--json` are then the ids of runs. Give a batch's id for the old answer.

**Test.** `test_previous_before_a_run_compares_that_run_alone` in `tests/client/api/test_commands_on_nights.py`.
