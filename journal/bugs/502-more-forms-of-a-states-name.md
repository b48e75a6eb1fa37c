# 502: `No request` and `D_selected` were not understood

**How it showed.** A recorded `No request` was refused beside `Request`, and alone it ran as an input's `request`. `D_selected` ran as reverse.
Found by a tester (a model) of the clients.

**Cause.** The negations of 443 lacked `no`, and the fix of 441 tried only a name's last word.

**Fix.** `no`, `kein` and `keine` negate, and a first word of one letter is tried too.

**Cost.** A state whose leading letter is only by chance another item's needs a `map` by name, or `factor = 1`.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
