# 303: Python models that load a library by ctypes crashed, or gave other values

**How it showed.** For [bug 12](012-symbols-taken-from-the-process.md), the `dlopen` of `_ctypes` was rebound to one that adds RTLD_DEEPBIND. Four models
that had given 6.0 no longer did. Found by a tester (a model) of that fix, before any release had it.

| What the library does | Result |
| --- | --- |
| Reads `environ` in the FMI call that loaded it, after the model has set `os.environ` | A crash under Debian's Python |
| Links libpython, and calls it in that FMI call | A crash under Debian's Python |
| Links an allocator, and frees what `strdup` gave | A crash |
| Has a default function, which the model overrides with a library loaded RTLD_GLOBAL | The run finished with 0.0 |

**Cause.** `environ` and `Py...` are rebound only once the FMI call has returned, and allocators are dropped only from files in `binaries/`.
The last row is what the flag means, so no repair would cure it.

**Fix.** The change was undone, and `environ` is bound rightly from the start.
That also mended a C model that calls `dlopen`, then `setenv`, and then a plugin that reads `environ`, all in one FMI call.

A tester (a model) then found the last row again through `cffi`, where 0.4.0 gave 6. It is imported after libc's `dlopen` is diverted, so all that it loaded from the model got the flag,
as did what the model's C code loaded. Now nothing that a Python model loads gets the flag, and bug 12's rule for Python models deals with clashes.

**Cost.** See bug 12.

**Tests.** `tests/fmi/sandbox/test_ctypes.py`, each with and without a clash, and the last of `tests/fmi/sandbox/test_own_symbols.py`.
