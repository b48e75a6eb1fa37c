# 5050: A restored model lost the run's clock (fixed)

**How it showed.** A pure model with a timer first called `qsort` late in a run that had been paused. The run finished, with 6000 for 4000. Found by a tester of rows.

**Cause.** `qsort` asks for `sysinfo`, which ends a restored runner. The master took that for an open model, whose copies have the host's clock.

**Fix.** The host says that the copy was restored, and a replay in a runner follows. See [the rule](../a-units-clock-is-recorded.md).

**Cost.** None: it replayed before too.

**Test.** `test_no_fault_or_policy_takes_the_runs_clock_away`, with `sorts`.
