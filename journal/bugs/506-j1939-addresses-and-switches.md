# 506: J1939 fed another sender's values, and a switch's error code

**How it showed.** Where the database's sender had no value, another's was fed, and so were another maker's proprietary bytes and a command to another
receiver. A two-bit switch fed its error as 2 and "don't care" as 3. Since the fix of 493, a second sender of nothing but a named gap got a log refused.
Found by a tester (a model) of the readers.

**Cause.** Gaps were dropped before the sender was picked, any lone address was taken, and any name made a state of a reserved code.

**Fix.** The database's sender is picked first. Failing it, a lone other one stands in only for a standard group and the same receiver. A reserved code
whose name only says error or don't care is not fed, and does not count as a sender's value. A short field's error code is left out if the range excludes it.

**Cost.** A switch with a recorded `Error` needs `named_values`, even where the input has such a state.

**Rejected.** Refusing every other sender: general databases name an arbitrary one. Refusing an unnamed 2 of two bits that lies in the range: many short
fields use it for a third state, and nothing in the file tells them apart. So that code is still fed, which stays open under 213.

**Test.** In `tests/scenario/read/tables/test_bus_frames.py`, by this bug's number.
