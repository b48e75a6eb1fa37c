# 5602: A run whose builds are being confirmed blames all its brokers

**Found** by a tester of the fix for [5222](5222-silence-passes-for-a-current-build.md), which caused it.

**How it showed.** A model's only host was frozen at submission. For 30 s `status` took 7 s, and showed `saved_step: null` and all brokers in `waiting_for`.

**Cause.** A master spoke only for runs that it led, or that waited for memory or for a parent. So this one looked out of reach.

**Fix.** It speaks for these too. Such a run is `queued` during the first question, and then `stalled`, with the silent suppliers and a note for each model.

**Cost.** None.

**Test.** `test_a_run_whose_builds_are_being_confirmed_names_the_silent_supplier`.
