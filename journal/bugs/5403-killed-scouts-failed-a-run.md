# 5403: Killed scouts failed a coupled run (fixed)

**How it showed.** Twelve kills of its scouts failed a run, as if its model used files. Found by a tester of the core, before any release had it.

**Cause.** A scout that vanished before its first new step got a strike. A new scout of a coupled run repeats the span so far, which takes seconds.

**Fix.** The worker asks the kernel how a vanished scout ended. SIGKILL gives no strike, and does not count against rewinding.

**Cost.** A model whose scouts always run out of memory keeps getting new ones.

**Test.** `test_scouts_that_are_killed_before_their_first_step_are_not_held_against_their_model`.
