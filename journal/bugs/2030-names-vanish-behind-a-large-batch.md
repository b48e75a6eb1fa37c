# 2030: Names vanish behind a large batch

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** After a sweep of 5,000, `status baseline` said that there was no such run.

**Cause.** The client looked for names in the status of all, which ends at 5,000 runs.

**Fix.** `GetStatus.named` has the broker search the company's batches, newest first and in slices. An older broker skips the field and lists the newest batches, in which the client searches as before.

**Cost.** One added field. A name that nobody has unpacks each of the company's batches once.

**Test.** `tests/client/api/test_names.py`.
