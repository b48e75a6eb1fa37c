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
| Python loads extension modules and `ctypes` libraries without the flag, and they rely on that | They are bound as Python binds them, and put right before their constructors run: see below. |

gcc also folds `y1(3)` into the Bessel function's value, so sources are built with `-fno-builtin-` for such names.

| Other options | Why not |
| --- | --- |
| `-Wl,-Bsymbolic`, or that flag set in a binary | It misses what one of a model's libraries takes from another, and splits C++ singletons that they share. |
| For constructors: renaming the import in the instance's copy | A program that the model starts could no longer load that library. |
| For constructors: a shim that defines `dlopen` and needs the model | It misses the constructors of libraries that are loaded later. |
| For `ctypes`: rebinding the `dlopen` of `_ctypes` | Built, and taken out again: it crashed models that had worked ([303](303-deep-binding-broke-ctypes.md)). |
| For `ctypes`: marking the clashing definitions protected | It misses imports from a sibling library, and splits a variable that two of them share. |
| For `ctypes`: rebinding after `dlopen` returns | A constructor has by then used the wrong function, or written to the wrong variable. |
| For Python: an audit hook that reads each file first, and gives the flag only to one that clashes | Built, and replaced. It had to guess what the loader would find, never saw `cffi`, and refused a library that both clashes and is overridden. |
| For Python: a shim that needs the global libraries and then the new one, loaded with the flag | Not built. It needs the same guess, and changes whose search path counts. |
| `dlmopen` for every unit | glibc has about ten namespaces, and PythonFMU needs the worker's interpreter. |

**Python models.** A third tester (a model) found that the audit hook missed a name that comes from a library loaded earlier: by `RTLD_GLOBAL`, or under a `SONAME` that is not its file's name.
One rule has replaced it (`fmi/native/own_names.c`): the loader's own order holds, but what was global before the model came goes last.

Each library's start-up code calls `__gmon_start__`, a profiler's hook, if the process has one. Ours looks at all that is new. For a name that both the process and the model define, it hides
the process's entries, asks `dlsym` again, and stores the answer. So the loader does the searching, and it does not matter who called `dlopen`. These were checked in glibc's source:

| What it relies on | Where |
| --- | --- |
| `_init` calls `__gmon_start__` | `crti.S` of x86-64 and AArch64, as of 2025 |
| A library is relocated by then, and `DT_INIT` precedes its constructors | `elf/dl-init.c` |
| An entry whose value is 0 is passed over; a reference with a version matches that version, or a definition with none | `check_match` in `elf/dl-lookup.c` |
| `dlsym` holds the loader's lock while it calls a resolver | `dlfcn/dlsym.c`, `elf/dl-sym.c` |

A first version left every reference with one of the process's versions alone. That would have split a wheel's copy of zlib under Debian's Python, as only some of its names have versions.
It was found by listing the clashes of 1,371 installed libraries. A version that the model defines too now counts as its own.

Three cases end the model with a message. A thread-local name has no address to store. A library without that start-up code may have run already; it is looked for after each FMI call.
And if a library was linked to libm's `y1` while a global one of the model has its own, nothing tells which its author meant.

That rule now also holds for what a C model loads by itself: see [622](622-a-plugin-shared-nothing.md).

**Cost.** A preloaded library no longer replaces what a model calls. FMPy still gives such a model the process's symbols, so the two can differ.
The rule was too wide in several ways: see [481](481-libcs-variables-without-extern.md), which has a table of them.
Importing NumPy, pandas and PyArrow in a model takes 0.6 to 0.7 s of CPU, in place of 0.4 to 0.5 s (three runs each, on a busy machine).
The [public FMUs](../figures/public-fmus.md) keep their bits.

**As in a plain interpreter,** libc's name is still what `dlsym(RTLD_DEFAULT)` gives, and what a library gets whose own definition is loaded only after it. The AArch64 code was not run.

**Test.** `tests/fmi/sandbox/test_own_symbols.py` and `test_ctypes.py`. A first version asked only `dlsym` what the process defines, and missed libc's obsolete `step`.
A second listed the files of `resources` at the start, and took any definition for a clash. A tester (a model) found that an unused function then changed a model's rows, that a program
lost its allocator, that constructors ran in another folder, and that a library copied elsewhere was missed. Each library is now judged as it is loaded.
