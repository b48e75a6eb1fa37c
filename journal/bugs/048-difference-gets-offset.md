# 48: a difference got an offset

**How it showed.** A rise of 5 K arrived as -268.15 at an input in degC that had no `BaseUnit`.
Found by the directed tests of 0.4.0.

**Cause.** `relativeQuantity` was compared only where both ends had a `BaseUnit`.

**Fix.** It is compared between any two variables with units. A table's column and a typed value take it from the variable that they meet.

**Cost.** Such a connection needs a `factor`, even where both ends say `K`.

**Test.** `test_a_difference_and_an_absolute_value_are_not_wired_even_without_base_units` in `tests/scenario/resolve/test_declarations.py`.
