# 2329: A key from before the upgrade is refused if its table has single-precision times

**How it showed.** The same files and key were told to "choose a new key", which would run the night twice. Found by a tester (a model) of the fixes of the readers, on a fleet.

**Cause.** The fix of 2012 mends such times in the client, and the broker hashes what it gets.

**Fix.** A batch's details now hold the edition of the readers. If an earlier batch's digest differs, the refusal names the upgrade and the batch, and warns against a new key. Equal digests still give the batch back.

**Cost.** A few bytes a batch. An earlier key with truly other scenarios gets that wording too.

**Test.** `test_a_key_outlasts_the_upgrade_with_single_precision_times`, which now stores its first batch as 7361b0ec did.
