# 364: A column named like an input was a label

**How it showed.** Under `lever`, `drive` and `reverse` both ran in `park`. Found by a tester (a model) of the clients.

**Cause.** Labels were held against parameters only.

**Fix.** Also against inputs that nothing feeds, except floating-point ones, which take no word.

**Cost.** A label of such a name needs `labels = [...]`, as the message says.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
