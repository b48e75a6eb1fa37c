# 483: a Python model crashed after closing a global library

**How it showed.** Two libraries each had a `cbrt`. cffi closed the global one, and the other's next call crashed. Found by a tester (a model) of bug 12's fix, before any release had it.

**Cause.** The loader keeps a library open for those that it binds to it. Bug 12's rule stored an address, and recorded nothing.

**Fix.** The global library is opened once more, and closed by an exit handler of its user. Keeping it for good would have left its old
static variables to a model that closes both and loads it again: see [bug 481's table](481-libcs-variables-without-extern.md).

**Cost.** It is kept for good if its user's `__dso_handle` is not found, as with packed relocations. A library is not kept open for one that it needs itself.

**Test.** `tests/fmi/sandbox/test_libc_names.py`, "a global library is closed".
