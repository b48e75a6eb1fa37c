# 3066: Two changes to tests lost cover (fixed)

**How it showed.** The case of a program's paused wait was deleted with the tracer, though the bug was back. And `test_a_running_unit_loses_what_it_could_reach` no longer had a rebuilt copy that takes steps. Found by a tester of the fixes of 2800 to 2810.

**Fix.** The first is `test_a_paused_wait_of_a_program_goes_on`, expected to fail for [2141](2141-calls-without-libc-are-not-watched.md). The second now also begins without the grant, adds it, and withdraws it.
