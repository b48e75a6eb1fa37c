# 485: a Python model whose global library has its own `strnlen` was refused

**How it showed.** Another of its libraries was linked to libc's `strnlen`, and the model ended, where 0.4.0 gave 6. Found by a tester (a model) of bug 12's fix, before any release had it.

**Cause.** Bug 12's third refusal is for a name such as `y1`, whose two definitions may be unrelated. It took any name for one.

**Fix.** A standard name is exempt, and stays libc's, as in a plain interpreter: libm's, except those that ISO C leaves to programs, and those for strings, printing, threads and options.

**Cost.** Other names of libc, such as `getline`, are still refused.

**Test.** `tests/fmi/sandbox/test_libc_names.py`, "a global strnlen" and "a global cbrt".
