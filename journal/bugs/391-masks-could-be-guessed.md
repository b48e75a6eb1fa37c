# 391. A supplier could recognise other runs on its receipts

**How it showed.** Found by reading [the fix of bug 155](155-restore-while-the-busy-supplier-is-away.md), and confirmed with the test below. A supplier knows the ids of its own runs,
and so those of the batch's others. It could see how many records those had.

**Cause.** The mask was a plain hash of the id.

**Fix.** It is an HMAC, under a random secret in the batch's directory entry. A batch of an earlier release has none, so its submission's key and the digest of its scenarios serve.

**Cost.** 16 bytes for each batch.

**Test.** `test_a_supplier_cannot_tell_another_run_on_its_receipts_from_the_id` in `tests/broker/restore/test_losses.py`.
