# 486: a wrapper of a function of libm crashed

**How it showed.** A library's own `cbrt` called what `dlsym(RTLD_NEXT, "cbrt")` gave, which was NULL. Found by a tester (a model) of bug 12's fix, before any release had it.

**Cause.** RTLD_NEXT searches only what was loaded with the library, and this one was not linked to libm. In 0.4.0 libm's `cbrt` came first, so the wrapper never ran.

**Fix.** In a library that is not linked to libm, that call gives libm's function, if the library defines the name and no other of the model's does.
Giving the name back to libm would have skipped the wrapper in silence.

**Cost.** The wrapper now runs, as it does in a library that is linked to libm, so it can change results from 0.4.0's.

**Test.** `tests/fmi/sandbox/test_libc_names.py`, "a wrapper".
