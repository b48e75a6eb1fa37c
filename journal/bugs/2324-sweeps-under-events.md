# 2324: A sweep that events hid still passed

**How it showed.** A report showed 60 as passing a limit of 45, under an event that lasted until the stop, or under two that adjoined. Found by a tester (a model) of the fixes of the readers, on a fleet.

**Cause.** The fix of 2021 looked for one event with no end.

**Fix.** The events' spans are joined, for each element. Such files are refused.

**Test.** More cases of `test_a_sweep_that_can_have_no_effect_is_refused`.
