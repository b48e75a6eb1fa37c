# 1790. After a cut window, a loop proved one step a round

**How it showed.** A `campaign` run whose battery never derates took 10 s of CPU in scouts, where one pass takes 0.4. With any short, fixed window it took about 1.
A trace of its guesses showed the motor's power extrapolated for hundreds of rounds, while the motor was never asked. No row was wrong.

**Cause.** The solver cuts its window when guesses are not calm, or a scout fails, and drops the answers beyond. `Member` still took them as given.
So a group whose inputs had not changed was not asked again until the window passed its old end. Its readers got its true rows only as they were proven.

**Fixed.** A member notes each cut. The test is `test_a_group_whose_inputs_stay_is_asked_again_for_the_rows_that_a_cut_window_lost`.
