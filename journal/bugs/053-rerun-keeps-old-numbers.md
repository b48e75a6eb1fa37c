# 53: `rerun --current-models` kept old numbers

**How it showed.** "eco" ran as "off" after an item was inserted, and unset elements kept the old build's defaults.
Found by the directed tests of 0.4.0.

**Cause.** A plan kept only resolved values, except those with a unit of measure.

**Fix.** `Stated` keeps parameters, maps, headings and `keep` as written, and a rerun resolves them again. A plan of edition 0 has none of these, so its enumerations and arrays go to another build only if the old one can be seen to agree (`scenario/renumbering.py`). A plain rerun of such a plan takes its numbers as they are, and says so.

**Cost.** Larger plans. Some old runs must be submitted again from their files.

**Test.** The last three tests of `tests/scenario/resolve/test_assignment.py`, and `tests/releases`.
