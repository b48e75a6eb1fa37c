# 2002: after a restore, a batch's older state hid its finished runs

**Fixed.** Found by a review of 7361b0ec with directed tests.

**How it showed.** A backup was taken while a batch ran. Three runs finished with 2,001 rows, and the batch was archived. After a restore and the repeated cancellation, they were `cancelled` with about 200 rows, for good.

**Cause.** The archivist looked for an earlier index only if some run had lost its log altogether. Otherwise it sealed the logs' state beside the fuller index.

**Fix.** Every step on a batch begins with its folder. For each run [the fullest version counts](../archive-and-restores.md#which-version-of-a-run-counts), in a log or in any index.
Brokers look at every batch when they start, so batches that this bug has hit get their runs back, unless a deletion or the retention has since removed the first index.

**Cost.** A listing before each sealing. A batch that is found again is read once, whole.

**Tests.** The first four of `tests/broker/archive/test_restored_brokers.py`, and `sim.histories`.
