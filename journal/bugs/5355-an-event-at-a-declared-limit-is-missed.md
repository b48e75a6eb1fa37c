# 5355: An event at a declared limit is missed (open)

**Found** by the tester of the solver's fixes. 0.7.0 is right: the fix of 5152 caused it.

**How it shows.** A battery's charge has `max = 1`, and stops rising there. Its `when soc >= 1` never fires, and the run finishes with wrong rows.

**Cause.** `point_confine` puts the state exactly on its limit, and `evaluate_end` lets it leave only if its slope there points outwards. The indicator stays at 0.

**Fix.** None yet. If the unconfined end turns an indicator, it should be kept.

**Test.** `test_an_event_at_a_declared_limit_is_seen`, which is expected to fail.
