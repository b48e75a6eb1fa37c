# 5865: A run whose model was closed blamed lost workers (fixed)

**Found** by a tester. With `customers = []`, a run under way showed `running` at each retry, and then said that its worker had been lost six times. None had started.

**Cause.** Once a run had begun, a host's refusal counted as a lost copy, with no reason.

**Fix.** A refusal for a closing is the group's trouble until a copy starts, so the run stays `stalled` and says why. Other refusals are named as such.

**Test.** `test_a_run_under_way_that_hosts_refuse_blames_no_worker`.
