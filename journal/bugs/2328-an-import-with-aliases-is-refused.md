# 2328: An online SSP import with an alias's element is then refused

**How it showed.** `limit = 1 2` and then `cap[2] = 15` were bound, where `cap` is an alias of `limit`. `submit` refused the imported file, with a remedy. Found by a tester (a model) of the fixes of the readers, on a fleet.

**Cause.** The importer writes both names, which the fix of 2017 refuses.

**Fix.** The element is written under its array's name. That costs nothing. Offline the aliases are unknown, so the refusal stays there.

**Test.** `test_an_aliass_element_wins_over_its_array`.
