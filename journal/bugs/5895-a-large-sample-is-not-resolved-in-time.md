# 5895: A large sample over a replaced model was not resolved in time

**Found** by a tester of the fixes of 5607, 5625 and 5626.

**How it showed.** With 60 inherited parameters that state their units, 60,000 cases were refused after 135 s. They had been accepted in 72 s.

**Cause.** The fix of [5626](5626-another-spelling-is-not-given-again.md) searched the sweep's keys for every parameter in every case.

**Fix.** A value that states its unit is passed over, and the search is made only when a refusal would follow.

**Cost.** None.

**Test.** `test_no_case_searches_its_sweep_for_a_value_that_suits_any_model`.
