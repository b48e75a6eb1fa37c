# 5203: A base's `range` cut another file off

**Found** by a tester of scenarios and results.

**How it showed.** `--set tables.cycle.file=long.csv` read 11 of its 21 rows, and a held column kept its last value. `--set sweep.cases=` ran 2 of 4 cases.

**Cause.** The range outlived the file for which it was written.

**Fix.** Each key's layer is [known](../layers.md). If a table's file or sheet is another than when its range was written, and samples go on right below the range, it is refused. Another sheet of cases is refused unless its range is given again, or removed.

**What is left.** Samples are missed if a line of text that is no comment stands between the range and them.

**Cost.** A sweep that means to take the first rows of several files needs a variant for each.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number, and the [property test](../layers.md#the-test).
