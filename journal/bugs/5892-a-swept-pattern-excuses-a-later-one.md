# 5892: A swept pattern excused a later pattern that wins over it

**Found** by a tester of the fixes of 5607, 5625 and 5626.

**How it showed.** With `"*.load"` swept, an inherited `"p.load" = 0.5` went from kW to W with nothing said. After the fix of 5625, giving it again was refused.

**Cause.** The check asked whether a swept pattern fits the input, and not whether it is the last that does.

**Fix.** It finds the pattern that wins in each case, and checks that one alone.

**Cost.** None.

**Test.** `test_only_the_last_pattern_that_fits_gives_a_resolution`.
