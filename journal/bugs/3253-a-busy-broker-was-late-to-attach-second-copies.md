# 3253: A busy broker was late to attach second copies (fixed)

**Who found it.** A test that was made strict again after [2728](2728-tests-that-fixes-had-changed.md).

**How it showed.** After a host's link came back, its second copies had no master for up to 0.5 s more. Saving waits for them.

**Cause.** A broker with many runs looks less often at those in no trouble, and judged that by their working copies alone.

**Fix.** A second copy without its link is trouble too. That costs a few more reviews while it lasts.

**Test.** `test_a_broker_with_many_runs_does_less_for_each_and_still_mends_a_lost_link_at_once`, with early copies.
