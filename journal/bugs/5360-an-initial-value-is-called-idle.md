# 5360: A constant that gives an initial value is called idle (open)

**Found** by the tester of the fixes to scenarios. 0.7.0 is right: the fix of 5206 caused it.

**How it shows.** An event sets an input from time 0, and a constant gives its initial value. `--set` of that constant is refused, though it changes every row.

**Cause.** `_is_overridden` in `read/reach.py` takes events that cover all steps to hide a connection.

**Fix.** None yet. Initialisation should count as a use.

**Test.** `test_a_constant_counts_though_an_event_sets_its_input_from_the_start`, which is expected to fail.
