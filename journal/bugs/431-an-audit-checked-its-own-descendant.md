# 431. An audit could count as the second computation of a copy that came from its own snapshot

**How it showed.** By reading, found by a tester (a model) of the core, and then in the simulator; no fleet showed it. A restored copy is lost while its audit still
replays. The next is restored beside that audit, and reaches the last step first. The audit then counted as the second computation.

**Cause.** An audit takes snapshots too. If the new copy loaded one of those, both had whatever the model drew by chance at its start, and their equal rows proved nothing.

**Fix.** An audit beside which a copy may restore no longer counts. The group is computed once more.
A new master had forgotten that, as another tester (a model) saw by reading. Now no audit that it takes on counts.

**Cost.** One more replay, after two losses of one group, or a takeover during an audit.

**Test.** `test_an_audit_is_no_second_computation_of_a_copy_that_was_restored_beside_it` in `tests/master/test_repeats.py`. It took a unit outside any loop, since a loop waits for the audit.
