# 380: Matrices of another shape were still taken flat

**How it showed.** A 2 x 3 SSP value filled a 3 x 2 parameter offline, or where structural parameters size it. A check
subtracted a 2 x 3 signal from a 3 x 2. Found by a tester (a model) of the clients.

**Cause.** Only the numbers of elements were compared.

**Fix.** Where the model fixes no shape at import, the value is written nested, and the submission checks that. A check
compares the shapes.

**Cost.** Offline, a matrix for a flat vector of as many elements is refused at submission.

**Test.** In `tests/scenario/ssp/test_ssp.py` and `tests/scenario/read/tables/test_margins.py`, by this bug's number.
