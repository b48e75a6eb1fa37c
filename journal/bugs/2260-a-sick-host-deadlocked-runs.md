# 2260: A host whose workers all die deadlocked the runs that filled the others

**Who found it.** The whole-system simulator, with seed 6500160 at a71f06b5.

**How it showed.** Long after the last fault, five runs stood before row 0 with "was lost 16 times with no progress". Each supplier had a sound host that could hold any one of them.

**Cause.** A full host was chosen last, whatever had become of a group elsewhere. The sound host was full of these runs' other groups, and the sick one was always empty. Only a refusal starts the 20 s after
which a run gives up its places, and the sick host never refused.

**Fix.** Being full counts as four losses. So the full host is asked in the end, refuses, and the run makes way.

**Cost.** A group that has been lost five times on the only host with room may make its run queue again.

**Test.** `test_a_host_whose_workers_all_die_does_not_deadlock_the_runs_that_fill_the_other`. The seed passes at its commit with the fix.

**What failed.** The first guess blamed the story, for never healing its sick host. It leaves one sick on purpose, where another would do.
