# 801: A second table's times went unnoticed

**How it showed.** With a `range` that only chose rows, `time,w,Route time,v` ran on the first times. So did a shorter second table, whose empty cells 0.5.0 had refused. Found by a tester (a model) of [stated inputs](../stated-inputs.md).

**Fix.** Only `time` settles which times count. A rising column that ends early, with a used one after it, is a rival whatever its heading.

**Cost.** A log whose distance and speed both end early needs `time`.

**Test.** Under `tests/scenario/read`, by this bug's number.
