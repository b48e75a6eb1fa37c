# 900. The chaos misses a manifest that is whole too early

**How it showed.** By reading the rule `results say what they are`. A result with every row may say `partial = false` though a later status shows its run still running, provided that the run finishes in the end.
The rule of 0.5.0 allowed that too, but `partial` now means that the run has not finished.

**Reach.** Only the checker. [The rig](../../docs/testing.md#the-rig) has that rule, and no record broke it.

**Fix.** It requires `partial` if a status that was asked for after the fetch, and had a majority, shows the run under way.

**Test.** `test_it_must_if_its_run_is_later_seen_running` in `tests/promises/test_checker_manifests.py`.
