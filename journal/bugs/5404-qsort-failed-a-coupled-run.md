# 5404: A first qsort failed a coupled run (fixed)

**How it showed.** A pure model that first sorts after step 1 failed its run, for system call 99. Found by a tester of the core, before any release had it.

**Cause.** glibc's `qsort` calls `sysinfo` once in a process. Real units wait at a span's start, so every new scout met that call.

**Fix.** The seal answers `sysinfo`. A first `localtime` opens a file, and still fails the run, as the manual now says. Letting real units take that step would end a span wherever a process is new, so faults would change bits.

**Cost.** A model whose outputs follow free memory now differs from its scouts, instead of having none.

**Test.** `test_a_model_may_first_sort_in_the_middle_of_a_span`.
