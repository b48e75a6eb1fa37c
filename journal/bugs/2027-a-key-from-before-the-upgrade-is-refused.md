# 2027: A key from before the upgrade is refused as different

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** The same `submit --key` before and after the upgrade from 0.5.0 was refused for "other scenarios", with the advice to choose a new key. That runs the night twice.

**Cause.** A batch's digest is of the encoded scenarios, so it changes with their structs. The broker allowed for that only in batches from before 0.5.0.
It had happened again since 7361b0ec: tables had gained the field `doubt`, which is encoded even when empty, so no key with a table would have survived this upgrade either.

**Fix.** The digest leaves `doubt` out, and a test pins it to the value that 7361b0ec computes. For a batch of 0.5.0 or earlier whose digest differs, the refusal names the upgrade and the batch, and warns against a new key.

**Not possible.** Giving such a batch back. 0.5.0 hashed headings and titles' units, which clients no longer send, so equal files cannot be told from different ones.

**Cost.** None.

**Test.** `tests/broker/submit/test_keys.py`. `test_a_key_from_before_the_upgrade_names_its_batch` had expected the wrong refusal for 0.5.0.
