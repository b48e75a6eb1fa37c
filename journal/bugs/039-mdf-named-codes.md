# MDF's "not available" was read as a value

**How it showed.** A speed of 36 km/h with one missing sample peaked at 65,535 km/h.
Found by the directed tests of 0.4.0.

**Cause.** asammdf's `ignore_value2text_conversions` passes a named code through unscaled. In MDF 3 it also skips the formula for
the unnamed codes of a range table.

**Fix.** Each distinct code is converted with its name. Names that mean no value are left out like invalid samples. Leaving out
every named code would have bridged a `standstill` at 0 and emptied a channel of gears, so states keep their numbers, and any
other name among measured values is refused. The units of the channel and of its conversions must agree.

**Cost.** The names are a list of English and German words. In a channel with no unit and no scale, an unlisted name counts as a
state.

**Test.** `test_a_code_for_no_value_is_left_out_and_a_state_is_kept` and the two after it in `tests/scenario/read/tables/test_workbooks.py`.
