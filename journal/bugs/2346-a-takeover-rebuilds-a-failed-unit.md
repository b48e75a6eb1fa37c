# 2346: A takeover rebuilds a unit whose own step has failed

Found by a review of 7361b0ec's documents and journal, as K48, in [the records](../promise-list.md) `archive-restores` 160042 and `archive-power` 1890024. The run fails as it should, but later, and lists a recovery though no host was lost.

**Cause.** A reported error is believed only once a replay has met it too. For that replay the master released the failed copy at once, before its record of places said so.
The next master looked for that copy, was told that it was lost, and listed a recovery. Scouts, which were suspected, only shifted the moment.

**Fix.** The failed copy is retired, and so released only once that record is saved. The replay starts after that, as the failed copy may hold its seat or licence.

**Cost.** The replay begins one tick and one save later. A new master still counts errors afresh, so a takeover during the replay can cost one more, which is listed as a move.

**Test.** `test_a_takeover_rebuilds_no_unit_whose_own_step_has_failed` in `tests/master/test_needless_changes.py`. The rig's two records were not repeated.
