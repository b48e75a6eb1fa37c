# 2071: Sound SSP systems imported, and were then refused

**How it showed.** Two mappings on one path gave `map: has no item "R"`. An integer input of over 2^53 was refused as a constant. Found by a review of 7361b0ec with directed tests.

**Cause.** The joined map kept the second mapping's own pairs, which start from items that the output lacks. Every number for an input became a constant, and those are doubles.

**Fix.** Such pairs are dropped if the model is on offer, and a large integer goes into `parameters`. Neither costs anything.
A component that is a table was asked for a model. It is still refused, with advice that works.

**What remains.** Offline the output's items are unknown, so the first refusal stays.

**Test.** In `tests/scenario/ssp/test_ssp.py`, by this bug's number.
