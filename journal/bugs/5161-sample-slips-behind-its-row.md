# Samples whose times are added up slipped behind their rows

**How it showed.** With `sample(0, 0.01)`, 5,641 of 20,001 rows lacked their sample.
Found by a tester of the solver.

**Cause.** The slack for roundings did not grow with the number of sums.

**Fix.** A step goes on past its end to a time event that so many sums could have made late, by at most a 1,024th of the step or of the events' mean gap. The next step starts there, so no time is lost.

**Cost.** One tiny substep for each such event.

**Test.** `test_samples_whose_times_are_added_up_stay_with_their_rows`, in `tests/fmi/run/test_solver_traces.py`.
