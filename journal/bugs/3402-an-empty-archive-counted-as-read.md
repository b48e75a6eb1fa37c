# 3402: After a restore, an empty mount point counted as the archive, read

**Who found it.** A tester (a model) of the archive, by reading. A test on the fake clock confirmed it. It was in no release.

**How it showed.** Restored brokers all lacked the mount, and the operator ran `claim-archive`, as the manual says to after any restore. `last` and names then gave an older night. If the backup had no archived batch, the brokers denied the newer ones even with no claim.

**Cause.** One command meant both "these brokers are the real ones" and "the archive is lost". And brokers that knew of no archived batch marked an empty archive as new, though an override may have made them forget some.

**Fix.** Where no archive has a mark or a batch, and there are or may be archived batches, only `claim-archive --accept-loss` marks them.

**Cost.** A field in `ClaimArchive`. An archive that is really new needs that command if it was still unmarked at an override.

**Test.** `test_a_claim_gives_up_an_archive_that_all_find_empty_only_if_told_to`. Two older tests that archive into an empty mount point after an override now give that command first.
