# 3251: A stall shortened a second copy's trail (fixed)

**Who found it.** A test that was made strict again after [2728](2728-tests-that-fixes-had-changed.md). It was in no release.

**How it showed.** A group at about 80 steps a second stalled, and its second copy came within 57 steps of it, where the rule is 64. At 16 a second it was 13, which the fix of 2723 had noted and excused. No wrong row was seen.

**Cause.** The trail is the steps of the last second. They were counted when the second copy was next fed, and so some of that second lay in the stall.

**Fix.** They are counted as the latest row comes. It costs nothing.

**Tests.** `test_at_over_64_steps_a_second_it_stays_64_behind_even_through_a_stall`. Its slow twin asks for 15 steps in place of 8.
