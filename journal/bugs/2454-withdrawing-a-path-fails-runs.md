# 2454: Withdrawing a shared path or a server fails runs under way (fixed in part)

**How it shows.** An owner took `shared_paths` and `forward` away for 20 s. Runs whose models needed them in a new step meanwhile failed for good. In 7361b0ec the first went on, as its unit kept the path. Found by a tester of the fixes of 2011 and 2042.

**Cause.** Since [2042](2042-running-units-kept-an-old-policy.md) the copy is rebuilt under the narrower policy. Nothing remembers what its run began with, so the model's error counts as its own.

**Fix.** One rule: a copy takes no step unless it can reach all that its unit's first copy could. Otherwise its host is passed over, and the run stalls with the reason.
A folder covers what lies in it, a link and its target must both be covered, and the host's network covers every server. The master sees only digests: for each entry of the first copy's, those of all entries that would do.

Our first rule compared the lists' text with the last copy's, and let any addition pass for a replacement. That was wrong both ways ([2802](2802-an-addition-passed-for-a-replacement.md), [2804](2804-harmless-edits-stalled-runs.md)).

| Option | Why not |
| --- | --- |
| Not rebuilding | A unit would keep what its owner has withdrawn. |
| Stalling only once the model fails | One that takes a missing table for zeros never does. |
| The host remembers | The run would move to the next host, which has the same edit and no memory of it. |
| Taking an addition for a replacement | Nothing tells a server that has moved from one that was added for another purpose. |

**Cost.** Taking away a path that no model uses stalls open units' runs too. A path or a server that moves must stay listed beside the new one until the runs have ended. A host cannot take over or repeat another's units unless it lists all that the other does.
`Reading` and `Attached` have new fields. A broker that guesses a path can check its guess.

At first the master held the digests only in memory, so its successor went on with less. They are now saved with the run's places ([3065](3065-a-new-master-made-an-addition-binding.md)).

**What remains.** A run that began under an older release is held to what its first copy after the upgrade can reach.
`network = "own"` grants no reach, so deleting it still fails the run of a model that starts its own server, with that reason.

**Test.** `test_a_run_stalls_while_a_shared_path_that_it_needs_is_withdrawn`.

## Open: no recovery on a host that lists less

A unit whose host dies waits for it, if no other lists all its paths and servers, though it may need none of them.

**Tried.** The rule was waived once a host was dead, as the new copy must give every saved row again anyway. A model that never uses the path then finished. So did one that first looks for its table
two steps after the death, and does without: with 7, where the run with no fault gives 10. Its second computation agreed, as that was on the same host.

**Why only waiting is safe.** Up to the death those two models make the same calls and give the same rows, on either host. So neither a replay nor a record of what the first copy has touched can tell them apart.
Only the new host could, by ending a copy as it asks for what is missing. But an open model has no guard that sees all its calls, and a host is told no other's paths or servers. The run names the cause, and goes on once the
dead host is back or another lists the same.

Before row 0 is saved nothing is binding. So where hosts list different paths, a run's rows can depend on where it begins, and only a second computation on another host shows that.

**Test.** `test_a_unit_ends_with_the_same_rows_if_the_only_host_with_its_path_dies`. The case that never uses the path is expected to fail. The other failed under the waiver.
