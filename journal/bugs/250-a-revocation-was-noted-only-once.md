# 250. A failed write of `revoked.json` was not repeated

**How it showed.** A broker could not write the file when a member was revoked, and never tried again while it ran. A restore of its data would then
have undone the revocation there. Suspected by a tester (a model) of the guards, and confirmed with the test below.

**Cause.** The list in memory already had the revocation, so later calls saw no change.

**Fix.** The write is repeated every 2 s until it works. A failed `write_secret` now removes its draft: each try had left one behind, as had a host's tries to write its receipts.

**Cost.** None.

**Test.** `test_a_revocation_that_could_not_be_noted_is_noted_once_it_can_be` in `tests/trust/test_revoking.py`.
