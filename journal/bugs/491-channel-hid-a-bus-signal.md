# 491: A channel hid a bus signal of its name

**How it showed.** An MF4 had a channel `v`, and raw frames whose DBC also had a `v`. The channel was fed, unless the table also read another
of the DBC's signals. Release 0.4.0 refused the name. Found by reading the fix of 440, and confirmed by a test.

**Cause.** Frames were decoded only if some channel was missing.

**Fix.** Each name is looked up among both. If what it fits differs in times, unit or values, it is refused, and the message gives the signal's
full name. So a file that a tool has saved with both the frames and their decoded signals is read.

**Cost.** An embedded database is always parsed. The frames are read only if it has a signal of a connected name.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
