# 623: a program lost its allocator, and some libraries kept theirs

**How it showed.** Each of these crashed at `free(strdup())`, and gave 7 in 0.4.0. Found by a tester (a model) of rows. The fix of [bug 12](012-symbols-taken-from-the-process.md) caused it, before any release.

| What has tcmalloc or jemalloc | Cause | Fix |
| --- | --- | --- |
| A solver program in `binaries`. Its model finished with 0. | Its `malloc` was taken out, as a library's is, but its own code calls that directly. | A file that names a loader, and has no `.so` in its name, is not edited. |
| A plugin in `resources` | RTLD_DEEPBIND put its `free` first. | It no longer gets that flag ([622](622-a-plugin-shared-nothing.md)). |
| A library of the host, to which the model is linked | The same. | The start-up hook binds such an allocator's names to libc's, in all that is loaded with the model. |

All were also run with real builds of both, and of mimalloc.

**What remains,** from reading the code. The last fix misses a library that has constructors but no start-up code, and a second instance in a process whose first has called `dlopen`.
A tester (a model) found that a C++ model with the real jemalloc aborts at its first `delete`, as it does under a plain `dlopen` and in 0.4.0: probably its `operator new` stays jemalloc's while `free` is libc's.

**Tests.** Those of allocators in `tests/fmi/sandbox/test_plugins.py`.
