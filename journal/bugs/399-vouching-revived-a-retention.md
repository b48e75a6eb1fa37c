# 399. Vouching for restored brokers brought back a retention and invitations

**How it showed.** Found by reading, and confirmed by the test below. With the hosts away, restored brokers know of no loss, so `override --accept-loss` only ended their doubt. A retention that had been turned off since the backup then deleted a finished run.

**Cause.** Only an accepted loss suspended the retention and voided invitations, though the manual has one command for both cases.

**Fix.** Vouching first saves an entry that does both. It voids no receipt, so a host can still show the loss.

**Cost.** After a power cut that an operator had to vouch for, the retention must be set again. Vouching needs a majority for the directory.

**Test.** `test_vouching_brings_back_no_retention_and_no_invitation` in `tests/broker/restore/test_timelines.py`.
