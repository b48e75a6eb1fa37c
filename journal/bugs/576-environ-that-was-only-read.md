# 576: an `environ` or `stdout` without `extern` stayed null

**How it showed.** A C model had `char **environ;` and only read it. The run finished with 0, where 0.4.0 gave 6. `FILE *stdout;` with `setvbuf` crashed.
Found by a tester (a model) of the fixes of bugs 481 and 487, before any release had it.

**Cause.** [Bug 481's rule](481-libcs-variables-without-extern.md) wanted a call that uses the variable, but libc sets these as the process starts.

**Fix.** `environ`, `stdin`, `stdout` and `stderr` are libc's without a call, if they have a pointer's size and start at 0.
Giving them to libc always would have broken a C model's `double environ = 6`.

**Cost.** A model's own `double environ;` that starts at 0 is libc's, as in 0.4.0. Its symbol does not tell it from a pointer.

**Test.** `tests/fmi/sandbox/test_libc_names.py`, "environ, only read" and "stdout, only read".
