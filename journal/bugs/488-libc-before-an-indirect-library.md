# 488: a C model's library got libc's name in place of that of a library that only it needs

**How it showed.** A model needs `a.so`, which calls the `step` of `b.so`, and got libc's. `b.so` lost its own `y1` and `gamma` in the same way.
Found while making [bug 481's table](481-libcs-variables-without-extern.md).

**Cause.** RTLD_DEEPBIND searches breadth first. The model needs libc itself, so that comes before `b.so`. It is a remainder of bug 12.

**Fix.** The start-up hook, which runs before a library's constructors, walks the loader's order again (`fmi/native/libc_names.c`). A reference is rebound only if it has no version,
libc or libm came first, and the next definition is in a library that the FMU brings. Bug 481's exceptions are applied after that. These also stay libc's, as they were right before:

- `environ`, names that begin with `_`, and an allocator's functions;
- a weak stand-in for a function that a program could mean;
- a call whose other definition is a variable.

A wrapper in such a library now runs, and `RTLD_NEXT` would find nothing after it. It is given libc's or libm's function, as in [486](486-a-wrapper-of-libm-crashed.md).

A first version broke one of the table's models. `b.so` starts first, saw `a.so` still bound to libc's `getopt`, and gave its `optarg` to libc. That check now allows for what is yet to be rebound.

| Other options | Why not |
| --- | --- |
| The whole rule of Python models | Not built. It takes a process for good, while C models share one. It hides libc's entries for a moment, when another unit's thread may bind lazily. |
| Asking `dlsym`, with a handle of `b.so` | Not built. Opening `b.so` from the hook could run its constructors out of turn. |

**Cost.** Such a model is refused if the name is thread-local, or is used by a library without the usual start-up code. Each library's relocations are read once more; the time was not measured.
What holds for a library that is needed directly now holds for these too, with the refusal of a `timezone` in doubt and the open part of 481.
The 52 models of 481's table keep their results, and the [public FMUs](../figures/public-fmus.md) their bits. The AArch64 code was not run.

**Second fix,** for libraries that are installed on the host. One that is loaded with the model is put first only where libc's definition cannot be meant: for a variable with the name of a function,
for libm's names that ISO C leaves to programs, and for `step` and `advance`. None of the 520 libraries in the test machine's system folder has such a name.
Of 62 small models with installed libraries, 11 became right, and two that were wrong or crashed are now refused. None became worse.
What a model loads by itself has since come under the rule of Python models, wherever it lies ([622](622-a-plugin-shared-nothing.md)).

**Closed in 0.6.0.** An installed library that the model is linked to only through another lost its own `connect`, `getline` or `exp2`, and its own `signgam` or `daylight`. Such a model is now [refused](../refusing-names.md).

**Tried.** Putting it first for all but standard functions and libc's variables. That mended three more of those models, but broke two that had been right. One crashed ([621](621-a-wrapper-that-asks-for-a-version.md)).
In the other, one library had its own `rand` and `srand`, and a second was linked to libc's `srand`. They no longer shared a seed, and the run finished with 1 for 6.

From reading the code: a library that takes such a name from one that it does not need does not keep that one open.

**Test.** `tests/fmi/sandbox/test_libc_names.py` puts 481's libraries, and others, behind libc: 22 of those 39 tests fail without the fix.

A further tester (a model) found a sibling with Intel's `libimf.so` installed on the host: a solver read 0 from `signgam` after `lgamma`, where a plain program has 1. It is right if the FMU brings the library. That is refused too.
