# 492: `log` in a formula of MDF 3 has no sure base

**How it showed.** `log(X)` ran as the natural logarithm, which is 2.3 times too large if base 10 was meant. Found by reading the fix of 382.
No recorded file with such a formula was at hand.

**Cause.** MDF 3 calls its formulas "ASAM-MCD2 text formulas". That syntax changed between editions: pyA2L has a legacy mode, in which `^` is a
power. We recall that the older one has `ln` beside a `log` to base 10, but the standard's text was not to be had. asammdf and mdfreader hand the
text to numexpr or sympy, where `log` is natural, so a file that was written for them means that.

**Fix.** In MDF 3 such a formula is refused. `ln` and `log10` are read, and so is `log` in MDF 4.

**Cost.** Such a channel must be saved as numbers by the tool that recorded it, also where the natural logarithm was right.

**Left as it is.** The logarithmic conversion with seven parameters (type 8) is natural in asammdf, mdfreader and mdflib alike. Until January
2023, asammdf had it swapped with the exponential one (its issue 809). All three now agree.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
