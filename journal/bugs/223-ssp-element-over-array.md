# 223: offline, an element beat a higher binding of its array

**How it showed.** A component's `g[2]` won over the system's whole `g`. Found by a tester (a model) of the readers.

**Cause.** Both were written, and in a scenario the element wins.

**Fix.** The weaker element is left out, and listed.

**Cost.** None.

**Test.** `test_offline_a_higher_binding_of_an_array_wins_over_an_element` in `tests/scenario/ssp/test_ssp.py`.
