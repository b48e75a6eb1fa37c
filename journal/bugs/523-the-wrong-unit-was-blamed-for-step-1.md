# 523. A sound unit was blamed when another failed in step 1

**How it showed.** One unit needs its stop time for step 1, and a later one fails there whatever it is told. The run's error named the first, on a cluster and in `convoy reference`. Found by reading, and then a test.

**Cause.** A failure in step 1 that no treatment cured dropped all treatments, so the first unit failed again.

**Fix.** The search proves the other units' treatments by its usual trials, in which the hopeless unit's failure takes the place of a pass (`scenario/search.py`). The run then starts with them.
Keeping them unproven would let two passing troubles change bits, as in [21](021-passing-trouble-changed-the-start.md).

**Cost.** 17 more starts, only for such a pair. So a unit that hangs in step 1 gets no trials, nor does a crash between calls. The first unit's failure, which is real without the stop time, is then the one reported.

**Test.** `test_a_unit_that_only_misses_its_stop_time_is_not_blamed_for_anothers_failure_in_step_1` in `tests/master/test_opening_fleet.py`.
