# 5863: `host replay` was refused once a local was withdrawn (fixed)

**Found** by a tester of the operator's and suppliers' tools.

**How it showed.** A run read a local variable and failed. Its owner took that out of `locals`, and the replay said that the model publishes no such variable.

**Cause.** The replay described only the locals of today's policy.

**Fix.** It describes those that the run read. Their values stay on the host.

**Test.** `test_so_does_one_of_a_run_that_read_a_local_which_is_now_withdrawn`.
