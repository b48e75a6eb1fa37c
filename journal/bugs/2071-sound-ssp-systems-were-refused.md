# 2071: Sound SSP systems imported, and were then refused

**How it showed.** Two mappings on one path gave `map: has no item "R"`. An integer input of over 2^53 was refused as a constant. Found by a review of 7361b0ec with directed tests.

**Cause.** The joined map kept the second mapping's own pairs, which start from items that the output lacks. Every number for an input became a constant, and those are doubles.

**Fix.** Such pairs are dropped if the model is on offer, and a large integer goes into `parameters`. Neither costs anything.
A component that is a table was asked for a model. It is still refused, with advice that works.

Offline the output's items are unknown. So such pairs go into `spare_map`, of which the submission keeps those that start from an item. A plan holds only the joined `map`.
Dropping them by the SSD's own enumerations would feed a wrong item if that file were out of date. Letting any `map` name unknown items would hide misspellings.

**What remains.** Offline, nothing says that two names are aliases, so different values for them are refused at submission, with a remedy ([2328](2328-an-import-with-aliases-is-refused.md)).
The file would have to keep every binding's rank. Its order cannot serve, as two values in any other scenario must stay a mistake.

**Test.** In `tests/scenario/ssp/test_ssp.py`, by this bug's number. The offline case of `test_an_aliass_element_wins_over_its_array` is expected to fail.
