# 718. A frame whose DLC was above 15 was dropped

**How it showed.** A log with no `DataLength`, whose `DLC` holds a number of bytes, fed 3, 3, 4 for 3, 7, 4. Found by a tester (a model) of the fix of 649, on a fleet. We know no logger that writes such a file.

**Cause.** Only the code's low four bits were read, so 64 meant no bytes.

**Fix.** Such a file is refused. Its DLCs of 12 could mean either 12 or 24 bytes, so none is guessed.

**Cost.** None.

**Test.** `test_a_dlc_that_is_no_code_is_refused` in `tests/scenario/read/tables/test_bus_frames.py`.
