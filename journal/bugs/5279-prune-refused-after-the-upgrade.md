# 5279: `prune` refused for good after the upgrade, if a batch had ever been kept

**Who found it.** A tester (a model) of upgrades. It was in no release.

**How it showed.** It called `kept/BATCH.keep-1` unknown, and advised a recovery.

**Cause.** Marks had gained a stamp, and names were compared exactly.

**Fix.** A mark without a stamp is known if the cluster has that change of that batch.

**Cost.** None.

**Test.** `test_a_keep_that_0_7_has_marked_is_known`.
