# 3443: An island of brokers stepped past a pause

**Who found it.** A tester (a model) of the fix of 3140.

**How it showed.** The link between the only two sites was cut, and hosts reached both. Four of eight runs saved about 11,700 steps after a granted pause, and a revoked host stayed at work.

**Cause.** The fix of [3140](3140-one-cut-link-hid-pauses-and-cancellations.md) needed a peer that follows the directory's master. An island has none, and can still have a run's majority.

**Fix.** Any broker that has had no such master for 10 s stops leading runs. Hosts could tell an island from a dead majority, but a revoked host's word is worth nothing.

**Cost.** Availability: while the directory has lost its majority, all runs stall, where those with a majority of their own went on.

**Test.** `test_an_island_with_a_runs_majority_does_not_step_past_a_pause`.
