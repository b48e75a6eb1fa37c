# 482: a model whose allocator also defines `strdup` crashed

**How it showed.** libc's `free` was given a block of the model's own heap. Found by a tester (a model) of bug 12's fix, before any release had it.

**Cause.** Bug 12's rule made `malloc` and `free` libc's, but left `strdup` the model's.

**Fix.** In a library that defines `malloc`, libc's are also used for `strdup`, `strndup`, `wcsdup`, `realpath`, `asprintf`, `vasprintf` and `cfree`.
`getline` is left out, as old programs have an unrelated one. In other libraries all these stay the model's: see [bug 481's table](481-libcs-variables-without-extern.md).

**Cost.** An allocator whose own `getline` takes from its heap without calling `malloc` would still crash.

**Test.** `tests/fmi/sandbox/test_libc_names.py`, "an allocator's strdup".
