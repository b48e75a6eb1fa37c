# 12: a model's own symbols were replaced by its process's

**How it showed.** A model with `double gamma = 2` gave 2.4e20 in place of 6, and its `y1` was the Bessel function. Under Debian's
Python its `crc32` became zlib's, so two hosts of one platform differed.
Found by the directed tests of 0.4.0.

**Cause.** A plain `dlopen` resolves a library's references in the process first, even those to its own definitions.

**Fix.** Libraries are loaded with `RTLD_DEEPBIND` (`fmi/native/loader.c`). The flag alone would have broken models that worked:

| Trap | Answer |
| --- | --- |
| Debian's Python has its own `environ`, by a copy relocation, and libc's stays NULL | libc's own entries for it are edited in memory, so the loader binds the executable's. |
| A model that links libpython would get a second interpreter | Imports of `Py...` are rebound to the process's. |
| A model that defines `malloc` would free libc's blocks with its own `free` | Those definitions are removed from the instance's copy. |
| So would any model under a preloaded allocator | It is left out of `LD_PRELOAD` for processes that run models. |
| The flag is not inherited by what a model loads later | Its `dlopen` is rebound to one that adds it. |
| A constructor calls `dlopen` before that can be rebound | libc's own entries for `dlopen` are edited in memory, so the loader binds it to a function that adds the flag for a model's code or files. |
| Python loads extension modules and `ctypes` libraries without the flag | An audit hook loads them first, with it, but only those that use a name which both they, or a library that they need, and the process define (`fmi/python_models.py`). |

gcc also folds `y1(3)` into the Bessel function's value, so sources are built with `-fno-builtin-` for such names.

| Other options | Why not |
| --- | --- |
| `-Wl,-Bsymbolic`, or that flag set in a binary | It misses what one of a model's libraries takes from another, and splits C++ singletons that they share. |
| For constructors: renaming the import in the instance's copy | A program that the model starts could no longer load that library. |
| For constructors: a shim that defines `dlopen` and needs the model | It misses the constructors of libraries that are loaded later. |
| For `ctypes`: rebinding the `dlopen` of `_ctypes` | Built, and taken out again: it crashed models that had worked ([303](303-deep-binding-broke-ctypes.md)). |
| For `ctypes`: marking the clashing definitions protected | It misses imports from a sibling library, and splits a variable that two of them share. |
| For `ctypes`: rebinding after the load | A constructor has by then used the wrong function, or written to the wrong variable. |
| `dlmopen` for every unit | glibc has about ten namespaces, and PythonFMU needs the worker's interpreter. |

**Cost.** A preloaded library no longer replaces what a model calls. FMPy still gives such a model the process's symbols, so the two can
differ. A Python model's libraries are read as it loads them: 0.3 to 0.6 s for all those in copies of NumPy, pandas and PyArrow, none of whose 107 libraries clashes.
A library that both clashes and is overridden through `RTLD_GLOBAL` is refused, as neither way of binding gives what its author meant.
The 96 public FMUs that load gave the same rows before and after, in up to 500 steps. They were not run again after the change for constructors.

**What remains,** found by a third tester (a model): a library that takes such a name from a sibling that it does not need by its file's name. Matching `SONAME`s would mend
one half, and refusing an import that both libc and an earlier global library define the other. Neither was tried. The second half is an expected failure in `test_ctypes.py`.

**Test.** `tests/fmi/test_own_symbols.py` and `test_ctypes.py`. A first version asked only `dlsym` what the process defines, and missed libc's obsolete `step`.
A second listed the files of `resources` at the start, and took any definition for a clash. A tester (a model) found that an unused function then changed a model's rows, that a program
lost its allocator, that constructors ran in another folder, and that a library copied elsewhere was missed. Each file is now judged as it is loaded.
