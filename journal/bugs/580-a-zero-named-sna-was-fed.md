# 580: an MDF code 0 named `SNA` was fed as a value

**How it showed.** A channel with no unit and no scale had the samples 40, 0, 50, and named its code 0 `SNA`. The run
finished on an input of 0, though the manual said that a 0 with a gap's name is not fed. Found by a tester (a model) of the manual.

**Cause.** With no unit, the codes 0 and 1 were values under any name, for the sake of flags such as {0 invalid, 1 valid}.

**Fix.** A channel that has other unnamed numbers is no flag. There, a 0 or 1 whose whole name means a gap is refused,
unless it is one of a list of states. It is not left out, since a count's 0 may have such a name and still be meant.

**Cost.** Such a count needs `named_values`, as the message says. Other names remain [bug 213](213-mdf-samples-on-a-guess.md).

**Test.** In `tests/scenario/read/tables/test_everyday_files.py`, by this bug's number. On a fleet, the same file finished before the fix,
and is refused after it.
