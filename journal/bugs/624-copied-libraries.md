# 624: libraries that a C model had copied lost their names to libm

**How it showed.** A model copied its libraries to `TMPDIR` and loaded one, which loaded a plugin. That got libm's `gamma` for its own, and the run finished with 0 for 7, as in 0.4.0.
Found by a tester (a model) of rows. It is a remainder of [bug 12](012-symbols-taken-from-the-process.md).

**Cause.** A library counted as the model's by its path.

**Fix.** That of [622](622-a-plugin-shared-nothing.md), whose rule holds wherever a library lies.

**Test.** `test_libraries_that_a_model_copies_keep_their_names_on_a_fleet` in `tests/fmi/sandbox/test_plugins.py`.
