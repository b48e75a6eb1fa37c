# 488: a C model's library gets libc's name in place of that of a library that only it needs

**How it showed.** A model needs `a.so`, which calls the `step` of `b.so`, and gets libc's. Found while making [bug 481's table](481-libcs-variables-without-extern.md).

**Cause.** RTLD_DEEPBIND searches breadth first. The model needs libc itself, so that comes before `b.so`. It is a remainder of bug 12.

**Still open.** Python models are right, as their rule hides the process's definitions. Using that rule for C models was not tried.

**Test.** `tests/fmi/test_libc_names.py` has an expected failure.
