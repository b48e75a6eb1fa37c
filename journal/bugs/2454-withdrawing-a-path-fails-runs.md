# 2454: Withdrawing a shared path or a server fails runs under way (fixed in part)

**How it shows.** An owner took `shared_paths` and `forward` away for 20 s. Runs whose models needed them in a new step meanwhile failed for good. In 7361b0ec the first went on, as its unit kept the path. Found by a tester of the fixes of 2011 and 2042.

**Cause.** Since [2042](2042-running-units-kept-an-old-policy.md) the copy is rebuilt under the narrower policy. Nothing remembers what its run began with, so the model's error counts as its own.

**Fix.** Each copy tells its master a digest of every path, server and network that it may reach. One that has only a part of what the last working copy had takes no step: its host is passed over, and the run stalls with the reason.
A change that also adds something, as when a licence server moves, is taken for the owner's replacement, and the run goes on.

| Option | Why not |
| --- | --- |
| Not rebuilding | A unit would keep what its owner has withdrawn. |
| Stalling only once the model fails | One that takes a missing table for zeros never does. |
| The host remembers | The run would move to the next host, which has the same edit and no memory of it. |
| Pinning the grants in the plan | A server could then never move under a run. |

**Cost.** Taking away a path that no model uses stalls open units' runs too. A host that allows only a part of what another does cannot take over or repeat that one's units.
`Reading` and `Attached` have a new field. A broker that guesses a path can check its guess.

**What remains.** The master holds this in memory. If it too is replaced while the path is withdrawn, the run goes on with less, and can fail as before.

**Test.** `test_a_run_stalls_while_a_shared_path_that_it_needs_is_withdrawn`.
