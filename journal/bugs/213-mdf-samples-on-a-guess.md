# 213: MDF samples were dropped or fed on a guess

**How it showed.** A flag {0 OK, 1 Fault} with the unit `bool` lost every fault, which the fix of 39 caused. A level fed
255 for `Not-Available` or `Out of range`. States with the unit `enum`, and {No fault, Minor fault, Major fault}, were
refused. Found by a tester (a model) of the readers.

**Cause.** Any text in the unit field made a channel measured, any name with `fault` in it was then a gap, and one
unknown name proved a list of states.

**Fix.** Only a scale or a known physical unit makes a channel measured. A code is left out only if its whole name says
that there is no value. A name of a fault also needs some sample that is a plain number. `No fault` is no fault. A named
code of 14 or more is no state if it lies beyond the unnamed ones, or is the only state. What is left is refused.

**Cost.** `Error` in an unscaled channel with an unknown unit is refused, and so is `Initial position` among measured
values. A code below 14 with an unknown name is still taken for a state.

**Test.** `test_no_sample_is_fed_or_dropped_on_a_guess` and `test_a_code_for_no_value_is_left_out_and_a_state_is_kept`
in `tests/scenario/test_workbooks.py`.
