# 3364: A pause cut a receive that waits by `SO_RCVLOWAT` (fixed)

**This mechanism was deleted in 0.7.0.** See [two copies, and few watchers](../open-models.md).

**How it showed.** As [2809](2809-a-pause-cut-a-transfer-short.md): wrong rows were served, and the run then failed. Found by a tester of the fixes of 2141, 2424 and 2809.

**Cause.** A receive counted only with `MSG_WAITALL`.

**Fix.** Any blocking read of a stream counts if it gives less than both its size and that mark.

**Cost.** One `getsockopt` for each read that does not fill its buffer.

**Test.** `test_a_pause_cuts_no_transfer_short`.
