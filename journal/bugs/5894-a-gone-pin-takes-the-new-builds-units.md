# 5894: A number for a pinned build that is gone was read in the new build's unit

**Found** by a tester of the fixes of 5607, 5625 and 5626.

**How it showed.** A base pinned version 1, in kW. Once version 2, in W, had replaced it, a variant with `version = "2"` ran `gain = 5` as 5 W.

**Cause.** The current build stood in for one that is gone, as [5224](5224-another-model-behind-a-factor.md) had chosen.

**Fix.** Nothing stands in. Its units are unknown, like those of any model that is not on offer.

**Cost.** Such a variant is refused even if the units are the same. Change the pin in the base, which cannot run either.

**Test.** `test_no_other_build_stands_in_for_a_pin_that_is_gone`.
