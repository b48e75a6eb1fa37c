# 2454: Withdrawing a shared path or a server fails runs under way (open)

**How it shows.** An owner took `shared_paths` and `forward` away for 20 s. Runs whose models needed them in a new step meanwhile failed for good. In 7361b0ec the first went on, as its unit kept the path. Found by a tester of the fixes of 2011 and 2042.

**Cause.** Since [2042](2042-running-units-kept-an-old-policy.md) the copy is rebuilt under the narrower policy. Nothing remembers what its run began with, so the model's error counts as its own.

**What is left to try.** Store with a run what its units could reach, and stall it while they have less. Not rebuilding would let a unit keep what its owner has withdrawn.

**Test.** `test_a_run_stalls_while_a_shared_path_that_it_needs_is_withdrawn`, which is expected to fail. It has no server.
