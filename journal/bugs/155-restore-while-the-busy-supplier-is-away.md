# 155: a restore went unnoticed while the supplier that had worked was away

**How it showed.** A run finished after the backup. The brokers' machines were restored while its supplier was off. The other suppliers' hosts vouched, and the run was
`stalled` at step 95 of 2,500. Found by two testers (models), of the core and of the operator's tools.

**Cause.** A host's receipt had the directory and its own supplier's runs, and the directory does not change during a night.

**Fix.** Each receipt also has the positions of the four runs that its broker saved last, under [keyed](391-masks-could-be-guessed.md) hashes of their ids.

**Rejected on paper.** A directory entry every few seconds, which grows for ever. Encrypting the positions, as brokers need share no key.

**Cost.** A supplier can tell that other runs are being saved, and how many records a few of them have, but not whose they are.

**Test.** `test_a_restore_shows_though_the_suppliers_that_were_at_work_are_away` in `tests/broker/restore/test_startup_check.py`.
