# 2329: A key from before the upgrade is refused if its table has single-precision times

**How it showed.** The same files and key were told to "choose a new key", which would run the night twice. Found by a tester (a model) of the fixes of the readers, on a fleet.

**Cause.** The fix of 2012 mends such times in the client, and the broker hashes what it gets.

**Open.** Not tried yet: marking the batches of this release, so that earlier ones get the refusal that names the upgrade.

**Test.** `test_a_key_outlasts_the_upgrade_with_single_precision_times` is expected to fail.
