# 2201: A run with priority waited for long runs to end

**How it showed.** Found by a tester of the promises, in a71f06b5. A one-core host had 24 long runs and places to spare. Once a batch of 1,001 was queued, a tiny run with `--priority 5` started only after 15 of the 24 had ended.

**Cause.** The limit of [enough copies](../starts-and-shares.md#enough-copies) knew no priority, and fell with each end.

**Fix.** It does not hold a run whose company has one of a lower priority on that host, under way or queued. The queued count too, or a batch of low priority would hold up a night of higher priority just by waiting.

**Cost.** Beside a run of lower priority, a large batch fills the host's places, and not just its cores. Its starts are still paced. The loss of pace was not measured.

**Test.** `test_a_backlog_holds_up_no_run_of_a_higher_priority`, and the one after it, in `tests/host/admission/test_reservations.py`.
