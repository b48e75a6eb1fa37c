# 284: a finished run showed fewer repeated steps than it has

**How it showed.** Once, in a record with changing brokers. Found by a tester (a model) in the promise check.

**Cause.** By reading: status showed the position in a second copy's present turn, which is 0 again after a new link, even if the group had been repeated to its end. The run's end does not depend on that figure.

**Fix.** A group that has been repeated counts with its last step.

**Cost.** None.

**Test.** `test_a_finished_run_shows_all_its_steps_repeated_though_a_link_broke_at_the_end` in `tests/master/test_repeats.py`.
