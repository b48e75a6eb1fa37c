# 5263: One lost file made `recover` drop a kept batch's rows

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** A `keep` had voided an expiry, whose index stayed in the archive. With one file of rows lost, that index won, and the command exited with 0.

**Cause.** An index without rows has no broken run, and was taken as proof of an expiry.

**Fix.** Only a tombstone or a directory proves an expiry. Otherwise the figures are a last resort, and are reported as a loss. `prune` writes the tombstone before it removes rows.

**Cost.** One more write for each batch whose rows are pruned.

**Test.** `test_a_lost_file_does_not_turn_a_void_expiry_into_a_real_one` and the next two in `tests/broker/recover/test_nothing_made_up.py`.
