# 5842: A loop with a long delay cost more CPU a step the longer it ran

**Found** by the tester of sizes and full length, in [the soak](../soak.md).

**How it showed.** Two lags with `delay_steps = 1000`, 2 ms away, took 2 s of CPU for 180,000 steps, and 285 s for ten times as many. The rows were right.

**Cause.** A loop's blocks were passed on at once. A worker's time slice or the run's credit splits one now and then, and nothing joined them. So the steps that go round broke into ever more messages.

**Fix.** A block that is under a sixteenth of what its copy has under way waits for that copy's next answer. Lent loops do the same. A loop in lockstep never has so much under way.

**Result.** On a quiet machine, three times in turn: the pace fell from 120,000 steps a second to between 19,000 and 26,000 within 25 s. Now it stays above 113,000 to the end. At 60 ms both take 8,000.

**Cost.** None was measured. **Test.** `test_blocks_that_get_split_are_joined_again`.
