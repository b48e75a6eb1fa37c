# 494: A short big-endian field of MDF 3 was read with its bytes swapped

**How it showed.** A Motorola channel of up to 8 bits that straddled two bytes fed 10, 50 and 100 as 0. Found by a tester (a model) of the clients.

**Cause.** asammdf takes the byte order from a type as wide as the field, and a single byte has none.

**Fix.** Such a field is read with the bits above it, which are then masked. Of 1,440 integer layouts in MDF 3 and 4, of 1 to 52 bits, 24 were
wrong before, and none is now.

**Cost.** None.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
