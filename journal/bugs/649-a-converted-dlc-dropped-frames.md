# 649. A DLC that converts to bytes dropped CAN FD frames

**How it showed.** A log with no `DataLength`, whose `DLC` converts its code to a number of bytes, fed 3, 3, 3 for 3, 7, 4. Found by a tester (a model) of the fix of 680, which caused it. We know no logger that writes such a file.

**Cause.** The converted length was taken for a code, so 64 bytes became none.

**Fix.** A stored DLC is read raw. Only a virtual one, which has no code of its own, goes through its conversion.

**Cost.** None.

**Test.** `test_a_dlc_that_converts_to_bytes_is_still_a_code` in `tests/scenario/read/tables/test_bus_frames.py`. The tester's case passes on a fleet.
