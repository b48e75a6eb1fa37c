# 388: One doubtful check hid another's broken limit

**How it showed.** After an upgrade that doubted one check's column, a run that broke another limit became "not judged". Found by a tester
(a model) of the readers.

**Cause.** The judge gave up at the first rule that did not fit.

**Fix.** Each rule is resolved by itself. Those that fit are judged, and the reason names the first that does not. Such a run never passes.

**Cost.** A run with a rule that does not fit now has its rows read.

**Test.** In `tests/cli/customer/test_meaning.py`, by this bug's number.
