# 804: A row of maxima is a sample

**How it showed.** In `phase,time,v`, a last row `Max,2,7` makes a jump at the last time, which `extend` then holds. Release 0.5.0 does the same. Found by a tester (a model) of [stated inputs](../stated-inputs.md).

**Fix.** By its structure it is a jump into a phase called Max, and only a list of words would tell them apart. So a last row that repeats the last time with other values needs a `range` with a last row.
The refusal gives both. A row that merely repeats the one before it, as simulators write, passes.

**Test.** Under `tests/scenario/read`, by this bug's number.

**A row of sums with no label** needs such a `range` too. That is a last row whose time and one used value are the sums of their columns, to a thousandth. One such column is enough if it adds up eight numbers or more
and exceeds them all, so a mean or a count may stand beside it. The time alone will not do in a short table: 0, 10, 20, 30 are ordinary times. A row that only holds the values before it passes.
