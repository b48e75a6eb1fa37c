# 3223: Two kills of a wineserver failed a sound run

Found by a tester of the core.

**How it showed.** A Windows model wrote to a file every 3,000 steps. Its wineserver was killed at step 1,420, and its successor's during the replay. The run failed, as if the model had twice crashed at step 3,000.

**Cause.** Nothing watched the wineserver. A model's process exits at its next call to it, so kills at different steps looked like crashes at one.

**Fix.** `WineRunner` waits for its wineserver's end too, and reports that at once, as a kill. The server is a daemon, and is found by the socket that it has inherited.

**Not built.** Looking only once the model's process has ended. Six kills at any steps would then count as six in one.

**Cost.** One look at each process in `/proc` when an instance starts. The server's exit status is not known, so a model that crashes its wineserver fails only after six tries, like one that [kills itself](2283-six-kills-fail-a-run.md).

**Test.** `test_kills_of_its_wineserver_are_no_crashes_of_a_model`. Only SIGKILL was tried.
