# 487: a weak stand-in replaced libm's function

**How it showed.** A library had a weak `exp2` that gives 0, for systems without one. The run finished with 0, where 0.4.0 gave 6. Found by a tester (a model) of bug 12's fix, before any release had it.

**Cause.** The loader takes the first definition, weak or not, and since bug 12 the model's is first.

**Fix.** A weak definition of a [standard name](485-a-global-strnlen-was-refused.md) gives way to libc's or libm's, unless another of the model's libraries has a strong one.
Calls from other libraries followed in [575](575-a-stand-in-in-another-library.md).

**Cost.** A model's real maths function that happens to be weak is libm's, as in 0.4.0.

**Closed in 0.6.0.** A weak stand-in for another function of libc, such as `getpagesize`, was used. It looks just like a weak default for a model's own `error`, which bug 12 would
take away. Both are now [refused](../refusing-names.md).

A library that only a run opens is judged by the same rules [as it is loaded](960-a-closed-library-is-not-judged.md).

**Test.** `tests/fmi/sandbox/test_libc_names.py`, "a weak exp2", and "one that no probe saw".
