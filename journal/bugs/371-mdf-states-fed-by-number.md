# 371: A recorded Drive ran as reverse

**How it showed.** An MDF channel with 2 Reverse and 3 Drive fed an enumeration with 2 drive and 3 reverse. Found by a
tester (a model) of the clients.

**Cause.** The names of the codes were read and dropped.

**Fix.** The plan keeps the names of the recorded states. A connection is refused if a name is more like another of the
input's items than like that of its number: equal, or one the start or the end of the other, so `D` counts too.

**Cost.** Names that resemble none of the input's, as in another language, are still fed by number, as a CSV column is.
Refusing them would refuse right files.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
