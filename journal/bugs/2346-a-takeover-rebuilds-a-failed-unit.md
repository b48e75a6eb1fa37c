# 2346: A takeover rebuilds a unit whose own step has failed

**Open.** Found by a review of 7361b0ec's documents and journal, as K48, in [the records](../promise-list.md) `archive-restores` 160042 and `archive-power` 1890024. The run fails as it should, but later, and lists a recovery though no host was lost.

**Cause.** Not traced further than this: on the fake clock it shows with scouts, if the master changes 0.1 to 0.2 s after the host has reported the failure, and before the run's end is saved. The unit is then replayed from step 0.
Without scouts, none of six such moments showed it.

**Test.** `test_a_takeover_rebuilds_no_unit_whose_own_step_has_failed` in `tests/master/test_needless_changes.py` is expected to fail.
