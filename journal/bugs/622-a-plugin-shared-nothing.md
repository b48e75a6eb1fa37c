# 622: a C model's plugin shared nothing with a global library

**How it showed.** A model loaded its core with `RTLD_GLOBAL`, and then a plugin. They no longer shared a Fortran COMMON block, an override or a C++ singleton, and runs finished with 0 or 1 for 7.
Found by a tester (a model) of rows. The fix of [bug 12](012-symbols-taken-from-the-process.md) caused it, before any release.

**Cause.** All that a C model loaded got RTLD_DEEPBIND, which puts the plugin's own copy first. It is the last row of [303](303-deep-binding-broke-ctypes.md)'s table, for C.

**Fix.** Only the model's own library gets that flag. From its first `dlopen` of a file, its process follows bug 12's rule for Python models. Such a model has its process to itself.
If a constructor makes that call, the libraries that have yet to start are put right first.

**Cost.** That rule's refusals now reach what C models load: a name of the process that is thread-local, that a library without the usual start-up code uses, or that a global library puts in doubt.

**Considered.** Changing the rule only at the first `RTLD_GLOBAL`. It keeps two ways to bind a plugin, and leaves [623](623-allocators.md) and [624](624-copied-libraries.md).

**Tried against it.** Models with gfortran's and g++'s plugins, a Java machine, and embedded Python with SciPy gave a plain loop's values on a fleet. The [public FMUs](../figures/public-fmus.md) keep their bits.

**Test.** `test_a_plugin_shares_with_a_global_library` in `tests/fmi/sandbox/test_plugins.py`.
