# 5211: Three refusals advised a line that was refused in turn

**Found** by a tester of scenarios and results.

**How it showed.** They named `a.a.parameters.load`, a parameter in place of the constant that it follows, and a dotted key without its quotes.

**Cause.** Each was put together by hand, and no test tried it.

**Fix.** They name the sweep's own key, in quotes where it needs them.

**Cost.** None.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number and by 5210. They take the line from the refusal, and use it.
