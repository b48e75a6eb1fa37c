# 2492: `tune` confirmed a tuning that doubled a check of a difference

**How it showed.** The worst value of a check with `minus` moved by 101%, and `tune` told of 0.49%. A tester (a model) of the fix of 2023 saw it once on a fleet, and a test confirmed it.

**Cause.** The change was held against the range of the first signal, which says nothing of a difference. Figures had that exception, and checks did not.

**Fix.** Both now have it. Such tunings are refused more often.

**Test.** `test_a_check_of_a_difference_is_not_held_against_its_signals_range`.
