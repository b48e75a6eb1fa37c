# 3573: A restore revived a voided metrics token (narrowed)

**Who found it.** A tester (a model), on a fleet and on a deployment.

**How it showed.** After a restore and an override, a token that had been replaced since the backup opened `/metrics` again.

**Cause.** Unlike API tokens and invitations, it did not end with an accepted loss.

**Fix.** Its entry records how many overrides had given up data, and one more voids it.

**Cost.** The entry has one more field. After an accepted loss, scraping stops until the operator issues a new token.

**What remains.** A token from an older build has no count, and is not voided. Taking its count for 0 would stop the monitoring of any cluster that has ever had an override, in the middle of its upgrade.

**Test.** `tests/broker/restore/test_metrics_token.py` fails without the fix. Its case of an older token is expected to fail.
