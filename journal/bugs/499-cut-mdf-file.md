# 499: A cut MDF file fed uninitialised memory

**How it showed.** An MDF 3 recording of a constant 20 m/s lacked its last records, and its input drifted to 20.0027. Longer ones were refused
only because the rubbish made times go back. Found by a tester (a model) of the clients.

**Cause.** asammdf's `select` sizes its arrays by the stated number of records, and fills only what the file has.

**Fix.** `mdf_records` reads channels and bus frames with `get`, which gives only what is there, and refuses any other number than the stated one.
An MDF 4 file whose logger left its end open was already refused, and is now told why.

**Cost.** What a cut file still holds cannot be used until a tool has repaired it. A whole file with only the flag for an unfinished list of data is refused too, though 0.4.0 read it:
the library's repair of such lists can loop for ever.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.

**Narrowed in 0.6.0,** by [stated inputs](../stated-inputs.md). A private copy of an unfinalised file is read. Plain blocks end at the next block or with the file. Lists are not repaired, and must hold all the counted records; with no count, they are refused.
The test is now in `tests/scenario/read/tables/test_recordings.py`.

**Closed.** Uncounted records in lists or compressed blocks are now read too. `mdf_lists` gives each list its count and a last block its length, and the library then counts the records.
Just clearing the flags would have read a list whose count was behind as a shorter recording. So every block of records must be linked, and must fill its room.

A block that nothing links names no data group, and a cut compressed one cannot be checked. Such a file is ambiguous, and is refused with that cause.
The tests alter files that asammdf wrote. No real logger's file was at hand.
