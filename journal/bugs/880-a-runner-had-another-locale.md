# 880: A runner had another locale

**How it showed.** With `images`, `mbstowcs` of a degree sign gave -1. If only a parameter led there, no probe saw it, and the run finished with other rows than `convoy reference`. Found by a tester (a model) of runners.

**Cause.** Python sets `LC_CTYPE` from the environment, and the runner did not. Both computations were in runners.

**Fix.** The runner sets it too. For that, glibc makes a shared mapping of a file that it opened to read, so the guard now allows those. An image then also depends on the locale's files.

**Not taken.** The C locale in all workers, which would change the bits of 0.5.0.

**Test.** Under `tests/fmi/runner`, by this bug's number.
