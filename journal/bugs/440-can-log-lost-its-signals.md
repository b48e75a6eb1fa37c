# 440: A CAN log lost its signals

**How it showed.** An MF4 of raw frames with an embedded DBC, which 0.4.0 read, had no channel `speed`. Found by a tester (a model) of
sheets and recordings.

**Cause.** The fix of 382 stopped the library's processing of frames, which is also what decodes them.

**Fix.** If a connected channel is missing, `mdf_buses` has the frames decoded, after the file's formulas have been taken over.

The decoding has since been replaced (491, 493).

**Cost.** It called a private method of asammdf. Only an embedded DBC or ARXML is used: the library looks for any other database, and for an
LDF, by name, and takes a file of that name even if its checksum differs. Only CAN with a DBC was tried, in files written by asammdf.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
