# 1282: A run without a majority keeps its seats

**Fixed before 0.6.0.** Shown on a fleet of six brokers with `seats = 1`, by a tester (a model). Two of a run's three brokers were killed. The next run had a majority, but was still queued after 150 s.
Both finished with the right rows once the brokers were back. 0.5.0 does the same.

**Cause.** Only a run's master ends its instances, and gives its [seats](../seats.md#one-record) back. In one case 0.5.0 did better: it freed the seat of a run that had lost its master between its two computations.

**Fix.** If others wait, the directory's master takes the seats of a run that no broker has led for 60 s, and hosts end its instances.

**Test.** `test_a_seat_is_not_kept_for_ever_for_a_run_that_has_no_master` in `tests/master/test_seats.py`.
