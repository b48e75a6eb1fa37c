# 2810: The test of 2452 was replaced by one that expected the opposite (fixed)

**How it showed.** The new test asked for a failed run, and so held [2806](2806-a-hosts-file-limit-failed-sound-runs.md) in place. Found by a tester of the fixes of 2141, 2452 to 2456 and 2640.

**Cause.** We argued that no wait helps a process that has used up its own limit, and forgot that its owner can raise it.

**Fix.** `test_so_is_the_end_of_the_descriptors_that_a_model_leaks` is back as it was, and its replacement is gone.
