# 5205: An array kept an element of its base

**Found** by a tester of scenarios and results.

**How it showed.** Over `"gains[2]" = 5`, a variant's `gains = [7, 8, 9]` reached the model as 7, 5, 9.

**Cause.** Layers were merged by spelling, and within a file an element wins over its array.

**Fix.** An array, or a row, drops the earlier layers' parts of it. A case that sets an array also wins over a swept constant that feeds an element.

**Cost.** None.

**Test.** The [property test](../layers.md#the-test).
