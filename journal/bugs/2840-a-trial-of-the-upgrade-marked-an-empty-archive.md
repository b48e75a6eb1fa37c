# 2840: a trial of the upgrade marked an empty archive

**Fixed.** Found by a review of the fix for 2366.

**How it showed.** A backup that was started with the new build took the real archive, if that had no batch yet, and archived its own batches there.

**Cause.** Any brokers could take an archive with no mark and no batch.

**Fix.** Only brokers that the directory knows by their boot (2622), or that are founding a cluster, do so. An older build recorded no boots.

**Cost.** After the upgrade, an empty archive needs the claim that any other does. One that is first set up later needs none.

**Test.** `test_a_trial_of_the_upgrade_leaves_an_empty_archive_to_the_real_brokers`.
