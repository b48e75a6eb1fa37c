# 2320: A first case was dropped as a row of units

**How it showed.** A sheet with no names had the gears `N`, `1` and `2`. N broke a limit, but never ran, and the batch passed. Found by a tester (a model) of the fixes of the readers, on a fleet.

**Cause.** The fix of 2069 took any unit over a number for a row of units, and N is newtons.

**Fix.** Without names, one cell of such a row must be bracketed, or be no letter or word. Otherwise the row is a case, and is refused if its value is none. The cost is brackets around a lone `K`.

**Test.** `test_a_first_case_that_looks_like_a_unit_is_not_dropped`.
