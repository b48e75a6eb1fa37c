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

**Fix.** The change was undone. Bug 12's later fix gives the flag only to a library whose names clash with the process's, and has each row's answer:
`environ` is bound rightly from the start, `Py...` is rebound as the library is loaded, allocators are dropped, and the last row is refused.
That also mended a C model that calls `dlopen`, then `setenv`, and then a plugin that reads `environ`, all in one FMI call.

**Cost.** See bug 12.

**What remains.** `cffi` is imported after libc's `dlopen` is diverted, and raises no audit event. So all that it loads from the model gets the flag, and the last row above holds for it, where 0.4.0
gave 6. Found by a tester (a model). Binding it plainly would bring bug 12 back for it; having the diverted `dlopen` ask `python_models` was not tried. It is an expected failure.

**Tests.** `tests/fmi/test_ctypes.py`, each with and without a clash, and the last of `tests/fmi/test_own_symbols.py`.
