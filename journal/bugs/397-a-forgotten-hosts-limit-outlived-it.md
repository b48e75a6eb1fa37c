# 397. After a restore, a revoked host's policy stayed in force

**How it showed.** Found by a tester (a model) of the guards. A host first dialled after the backup, with a model closed, and was retired. After the restore it was revoked, but the supplier's other host kept the model closed until it restarted.

**Cause.** Hosts obey [the terms with the highest position](393-a-lagging-broker-told-an-old-policy.md). Revoking a host of which the directory had no terms did not raise it.

**Fix.** Every revocation in a supplier's company raises it.

**Not taken.** Raising it at the override. A restore would then lift a limit that its owner still wants.

**Cost.** A revocation sends that supplier's hosts one message each.

**Test.** `test_revoking_a_host_lifts_a_limit_that_restored_brokers_have_forgotten` in `tests/broker/directory/test_old_terms.py`.
