# 369: MDF conversions overflowed, or gave their default

**How it showed.** A quadratic calibration gave -17.9 for 25 above code 46340. A table of ranges gave its default for
most whole codes. Found by a tester (a model) of the clients.

**Cause.** The library squares codes in 32 bits, and is off by one for whole codes. Reading its source showed that it
also skips, in silence, a formula that it cannot compute.

**Fix.** Codes are converted as doubles, unless a formula picks bits. Ranges are looked up as in 368. A formula that
fails is refused, and so is one with `^`, which is a power to some tools and an exclusive or to others.

**Cost.** A scaled channel of Float32 codes changes in its last bits, as it is no longer scaled in single precision.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
