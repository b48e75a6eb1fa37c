# 2430: `convoy reference` dropped its check if only the second computation failed (fixed)

**How it showed.** A model returned Error, crashed or gave NaN at step 7, by the address of its instance, and so only in a runner. The reference wrote its rows, and said nothing. Found by a review, before any release had it.

**Cause.** Every failure of a runner was taken to mean that the model is open.

**Fix.** Only the guard's verdict means that. A failure after row 0 fails the scenario from the first row that was not compared.
A unit that does not even start in a runner gets a note that it was computed once. Failing it would refuse sound models, which hosts run as open ones, and every model on a machine that cannot have runners.

**Cost.** A sound model that starts in a runner, but cannot step there, needs `--once`.

**Tests.** `test_a_step_that_fails_only_the_second_time_fails_the_scenario` and `test_a_unit_that_starts_in_no_runner_is_said_to_be_unchecked`.
