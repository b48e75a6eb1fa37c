# 2941: A name that another instance had locked failed a sound run

Found by a tester of a fix of [201](201-a-hopeless-start-stalled.md), which brought it. No release had it.

**How it showed.** Under the default policy, a model took `flock` on a host's file that was named after its instance. Two runs had a unit `wheel`. The second failed at step 0, where it should have waited.

**Cause.** That fix assumed that instances with no shared path, server or network cannot take a name from each other. So their control start used the probe's name, passed, and blamed the scenario. But `flock` needs only to read a file.

**Fix.** That fix is undone, with its field `Offered.is_isolated`. The private locks of [741](741-locks-and-process-names.md) had cured the tester's own case, but not that of a model whose program takes the lock.

**Not built.** Counting a model as isolated only if it runs no other code. Its own locks on devices are still real, and it can still see others' locks, so sound runs could still fail.

**Cost.** 201 is open again under the default policy: a run that can never start may stall. That is the lesser harm, as a stall can be cancelled.

**Test.** `test_a_name_that_a_models_program_finds_locked_only_stalls_the_run` in `tests/host/sandbox/test_fixed_paths.py`.
