# 961. A model heard the end of a child that was not its own (open in part)

**How it showed.** A model that counts `SIGCHLD` opened a harmless library of the host's. `convoy reference` gave 7, where 0.5.0 gave 6. Found by a tester (a model) of [bug 487's fix](487-weak-stand-ins.md).

**Cause.** To judge a library that no probe has seen, the model's own process runs the loader as a child.

**Fixed in part.** It does so only if that library defines a name of libc or libm.

**Left.** Such a library that is then accepted still causes the signal. Tracing once, before the model is loaded, has not been tried.

**Test.** `test_a_model_hears_of_no_child_when_it_opens_a_harmless_one` in `tests/fmi/sandbox/test_libc_names.py`. What is left has none.
