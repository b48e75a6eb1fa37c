# 4027: A build from the vault seemed to lack its shared paths (fixed)

**How it showed.** A host lost its disk, and fetched a pinned build. The run stalled for good, as the host was said to lack a path that it listed.

**Cause.** The digests of [2454](2454-withdrawing-a-path-fails-runs.md) hold the model's name. A prepared model is named after its file, and the fetched file had another name.

**Fix.** A host gives each model the name under which it offers it.

**Test.** `test_a_build_from_the_vault_may_reach_what_its_run_began_with`.
