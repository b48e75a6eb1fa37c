# Refusing names that cannot be bound for certain

**The problem.** Four known bugs gave other rows in silence, and a fifth stalled a run:
[481](bugs/481-libcs-variables-without-extern.md), [487](bugs/487-weak-stand-ins.md), [488](bugs/488-libc-before-an-indirect-library.md),
[625](bugs/625-a-library-that-python-has-loaded.md) and [700](bugs/700-intels-runtime-was-refused.md). In the first three, two models with the same symbol tables mean opposite things. A weak `getpagesize`
is a stand-in for libc's, and a weak `error` is the model's own. No order of binding serves both, and each earlier fix had made new bugs.

**The decision.** The rebinding code stays as it is, and what it would leave in doubt is refused.

| When | The rule | Bug |
| --- | --- | --- |
| Intake, in `fmi/package/symbols.py` | A weak function has a name that libc or libm offers, and that is not a standard one. | 487 |
| | One of the host's libraries comes behind libc or libm, and defines a name that they offer. | 488 |
| | A variable has the name and size of libc's and starts at 0, nothing loaded with it sets that, and the model can load more. | 481 |
| Before loading, in `fmi/native/brought.c` | The FMU has a library whose name the process has loaded, and another of its libraries holds that name. | 625 |
| While loading | The loader's own refusals exit with a status of their own. A probe then refuses the model, with the reason. | 700 |

A name counts at intake only if some library looks it up without a version. That spares the likes of libunwind's weak `backtrace`, and
the versioned names of libbsd and libtirpc.

| Other options | Why not |
| --- | --- |
| Refusing every name that libc has too | It refuses each model with its own `gamma`, `y1` or `step`, and Intel's `libimf.so`. Those are bound rightly. |
| For 481, looking for `getopt` in the FMU's other libraries | The library that comes later may be the host's, or Python's. |
| For 625, a list of the libraries that Python loads | It differs between builds of Python, and is wrong for a process without Python. |
| For 625, asking after the load who got what | With the wrong library, the load or a constructor may fail first, and for no clear reason. |
| For 625, renaming the instance's copy | It means editing each library that needs it, and misses `dlopen`. |

**What was checked.** Each FMU took 50 steps by `convoy reference`, in 0.5.0 and now.

| FMUs | Result |
| --- | --- |
| 149 public ones | The 103 that finished in 0.5.0 have the same bits, and none is newly refused. |
| An OpenModelica export with `--fmuRuntimeDepends=all`, which brings OpenBLAS, libgfortran, libgcc_s, libc, libm and the loader | The same bits. |
| One that brings Intel's `libimf.so` (2026.3.1) | The same bits. |
| The same, with that library on the host and behind libm | Refused, as intended. |

We had expected the public OpenModelica exports to bring many libraries. None of the public FMUs that came ready-built brings a second one, or defines a name of libc
that does not begin with `_`. So they show little, and we made the other three.

**Cost.** Intake takes 8 ms more for a usual model, and 0.2 s for the one with OpenBLAS. Each instance's folder is listed once more. Some models that ran rightly are now refused:
one with a weak `y1` of its own, a Python model with its own `long timezone`, one with an installed `rand` behind libc, and one that works with either build of `libz`.

**Limits.** Intake sees the FMU, and the host's libraries that the model is linked to. Any other is judged [as it is loaded](bugs/960-a-closed-library-is-not-judged.md), by the first and third rule. Three lists of names are in both C and Python; `tests/fmi/sandbox/test_libc_names.py` has models on each side of them.

## The cases in full

A model's libraries use their own functions and variables, even if libc or Python has others of the same names, such as `gamma`.
What a model loads by itself is bound as in a plain program, but with the process last. FMPy puts that first, so it can give other results.
A library that the FMU brings is found only by a path or an `rpath`. These stay the process's:

- `malloc`, an allocator's `strdup` and the like, `Py...` functions, and any name that the linker took from libc or libm.
- A variable of libc without `extern`, such as `optarg`, if the model calls what sets it. `environ` and `stdout` need no call.
- A weak standard function: one of ISO C's maths, or for strings, printing or threads.

Where either may be meant, the model is refused, and its owner is told what to rename. If only a run shows that, the run fails.

| Refused | Or else |
| --- | --- |
| Any other weak function that libc has too, such as `error` | Remove it. |
| A variable of libc without `extern` that a library loaded later could set, or a `timezone` beside a call of `localtime` | Declare it `extern`. |
| A name of libc or libm in a library of the host's that is loaded after them | Put that library in the FMU. |
| A library that the FMU brings and needs, if its process has one of that name, as Python has `libz`. The C runtime is always the host's. | Link it statically, or leave it out. |
| Beyond the libraries that the model is linked to directly: a name of the process that is thread-local, or used by a library without start-up code | Link without `-nostartfiles`, `-nostdlib` or `-init`. Load Intel's `libimf.so` only through its user. |
| A name that one plugin took from libc, while another shares its own by `RTLD_GLOBAL` | Hide it. |

A library in the host's `LD_PRELOAD` does not replace what a model calls. A preloaded allocator is left out of the
processes that run models; one in `/etc/ld.so.preload` cannot be, and may crash them. Those processes have `PYTHONHASHSEED=0`.
