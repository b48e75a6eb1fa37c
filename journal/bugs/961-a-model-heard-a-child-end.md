# 961. A model heard the end of a child that was not its own (fixed)

**How it showed.** A model that counts `SIGCHLD` opened a harmless library of the host's. `convoy reference` gave 7, where 0.5.0 gave 6. Found by a tester (a model) of [bug 487's fix](487-weak-stand-ins.md).

**Cause.** To judge a library that no probe has seen, the model's own process ran the loader as a child.

**Fix.** At first it did so only for a library with a name of libc or libm. Since [bug 960's fix](960-a-closed-library-is-not-judged.md) no process is started at all.

**Test.** `test_a_model_hears_of_no_child_when_it_opens_a_harmless_one` in `tests/fmi/sandbox/test_libc_names.py`.
