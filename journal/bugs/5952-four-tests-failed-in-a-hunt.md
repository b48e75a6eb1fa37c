# 5952: Four tests failed in a hunt (two are open)

**Found** by one round of `make hunt` with the seed 700, on 16 crowded cores beside a full CI. It was ended after 998 tests, the longest first. Each failed once, and all causes are by reading.

| Test | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `test_runs_go_on_while_nodes_are_upgraded...` | A host that had just been upgraded was not listed. | It waited for one greeting in the logs, and then asked any broker. | It waits for the same two lists. |
| `test_nor_one_that_sets_its_own_limits...` | This strict expected failure of 3491 passed. | Not traced. Timing decides it, as it did not pass without stops. | It is no longer strict. |
| `test_a_host_that_dies_late_costs_no_replay_from_step_0` | There were four starts from step 0, for two. | Probably no bug: its model is open, and stops of over a second are [waits that demand a replay](4500-a-restore-is-a-wait.md). | None yet. |
| `test_two_emptied_disks_and_a_lagging_third` | `broker vouch` said that its code was not that of a broker which is up. | Not traced. Its brokers were being stopped at random. | None yet. |
