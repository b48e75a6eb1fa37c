# 2243: `convoy reference` crowded its own cores, and called that a hang (fixed)

**How it showed.** On 3 cores, 3 runs had 3 units each, whose starts took half the hang timeout. All failed as hung. Found by a tester of the clients, before any release had it.

**Cause.** There is a job for each core, and each job's second computation had a thread for each core too.

**Fix.** A scenario's runners take turns, as its units do in the plain loop. Counting CPU time, as hosts do, would have kept the threads, but takes more code.

**Cost.** A single scenario of costly units takes up to twice as long as with `--once`, however many cores are idle.

**Left as it is.** The tester once saw a start that opens a file 50,000 times pass a timeout of 3 s only with `--once`. A runner's guard makes that call really take longer, as it does on a host.

**Test.** `test_a_scenario_has_one_runner_at_work_at_a_time`.
