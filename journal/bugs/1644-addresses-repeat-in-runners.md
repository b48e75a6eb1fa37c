# 1644: A model whose late steps depend on addresses passes, with other rows than the reference

**How it showed.** One model added an address to its output, and another an unset array on its stack, both only after the probe's steps. Their runs finished, also with `compute_once = false`. Found by a tester (a model).

**Cause.** All runners have the same addresses and the same stack, so such a model repeats itself in them. `convoy reference` runs it in Python's process.

**Fix.** None yet. The reference could use a runner, but would then [check it no more](../runner.md#making-it-the-default).

**Test.** `test_a_late_use_of_an_address_fails_the_run_or_gives_the_references_rows`, which is expected to fail.
