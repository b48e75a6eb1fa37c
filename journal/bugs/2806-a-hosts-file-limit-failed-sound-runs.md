# 2806: A host's limit on open files failed sound runs (fixed)

**How it showed.** A model that opened 1,100 files in one step, and closed them, failed its run as crashed under a limit of 1,024. Under 1,000 it stalled, and finished once that was raised. Found by a tester of the fixes of 2141, 2452 to 2456 and 2640. It was never released.

**Cause.** An attempt at [2452](2452-a-models-own-errors-count-as-the-hosts.md) took any `EMFILE` under an ample limit for a leak.

**Fix.** That is undone: the run stalls. Its reason names the limit, be it on open files, file sizes or memory, for which `Lost` has three new causes.

**Cost.** A model that truly leaks stalls too, until a host allows more or the run is cancelled.

**Test.** `test_a_run_waits_for_a_higher_limit_on_open_files_and_says_so`.

**Before the fix,** the test was seen to fail: the run failed, with images and without.
