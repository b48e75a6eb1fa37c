# 481: a variable of libc that was declared without `extern` was cut off from libc

**How it showed.** A library with `int signgam;` or `char *optarg;` called `lgamma` or `getopt`, and read 0. Found by a tester (a model) of bug 12's fix, before any release had it.

**Cause.** Since [bug 12](012-symbols-taken-from-the-process.md) a model's definitions come first, while libc still writes to its own.

Each earlier fix here had made new bugs, so small models were first run in a plain interpreter, in 0.4.0 and in the code as it was. The right result is 6, or a refusal
where stated. C and Python models gave the same, unless a row names one.

| The library | Plain, and 0.4.0 | Before | Now | Bug |
| --- | --- | --- | --- | --- |
| Has `signgam`, `optarg` or `tzname`, and calls what sets it, also from a constructor or another library | 6 | 0 | 6 | 481 |
| Has `stderr`; has `environ` (C) | 6 | a crash; 0 | 6 | 481 |
| Has `long timezone;` and calls `tzset`, which may mean either | 6 | 0 | refused | 481 |
| Has its own `signgam` or `optind` and calls neither; a `double signgam`; `int daylight = 6` | 0 or 1 | 6 | 6 | |
| Has its own `timezone`, and no `tzset` | 6 | 6 | 6 | |
| Has `malloc` and `strdup` | 6 | a crash | 6 | [482](482-an-allocators-strdup.md) |
| Has its own `strdup` and no `malloc`; `malloc` and an unrelated `getline` | a crash | 6 | 6 | |
| Uses a global library's `cbrt`, which is closed (Python) | 6 | a crash | 6 | [483](483-a-closed-global-library.md) |
| ...and both are closed, and it starts afresh | 6 | 6 | 6 | |
| Has `gamma`, and `-init` while another needs it, or `-nostartfiles` and is closed at once (Python) | 0 | 0 | refused | [484](484-libraries-that-ran-before-they-were-bound.md) |
| Has `-init`, and no clash (Python) | 6 | 6 | 6 | |
| Was linked to libc's `strnlen` or `cbrt`, which a global one has too (Python) | 6 | refused | 6 | [485](485-a-global-strnlen-was-refused.md) |
| Wraps libm's `cbrt`, and is not linked to libm | 6 | a crash | 6 | [486](486-a-wrapper-of-libm-crashed.md) |
| Wraps the `cbrt` of another of the model's libraries | 3 | 6 | 6 | |
| Has a weak `exp2` | 6 | 0 | 6 | [487](487-weak-stand-ins.md) |
| Has a weak `y1`; its own `exp2`; a weak `exp2` under a global one (Python) | 0; 2; 96 | 6 | 6 | |

**Fix.** `fmi/native/libc_names.c` lists libc's variables, each with its size and the functions that use it. One is libc's if the size agrees and a library of the unit takes
such a function from libc. The start-up hook of Python models now serves all models, so this is done before a library's constructors run.

| Other options | Why not |
| --- | --- |
| Always giving these names to libc | An `optind` that is the index of an optimum would start at 1, and be shared by units. |
| Editing the instance's files, as for `malloc` | It misses libraries outside `binaries`, so Python models would need the rule a second time. |

**Cost.** A model whose own `timezone` or `daylight` has libc's size and starts at 0 is refused if that library calls `tzset`, `localtime`, `mktime` or `ctime`. Each library's relocations are read once or twice more.

Two gaps in this rule were closed later: [576](576-environ-that-was-only-read.md) and [577](577-timezone-set-by-another-library.md).

**Closed in 0.6.0.** A variable stayed the model's if the only library that calls libc's function was loaded later. Rebinding it then would change a variable that may be in use, so such a model is [refused](../refusing-names.md).
A library without start-up code is put right only if it is loaded with the model, and after its constructors. For one that has none, see [700](700-intels-runtime-was-refused.md).

**Test.** `tests/fmi/sandbox/test_libc_names.py`.
