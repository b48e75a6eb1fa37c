# 4040: An MDF curve whose codes fall fed wrong values

**How it showed.** A thermistor's table from 4000 down to 500 fed 100, 100, 100, -20 for -20, 10, 40, 100.

**Cause.** The library interpolates and searches such a table without checking its order. Convoy did its own lookups only for ranges and names.

**Fix.** As the file is opened, every curve that falls throughout is turned round, also in a default conversion or a time channel. One in no order is refused when it is used.
So are a code that lies in a range whose ends are swapped, which got the default, and times that are looked up in ranges, which the library does by itself.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
