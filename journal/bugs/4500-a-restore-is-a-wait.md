# 4500: a restored copy confirmed what a wait had changed

**Seen.** In the simulator, while we asked whether a snapshot could shorten the replay that [4400](4400-both-copies-waited-before-the-same-step.md) costs (bug 4463).
An open model with `exact_state` had a watchdog, and its saved state held the time of its last step. Its first copy's host died. The run finished with wrong rows, and no error.

**Cause.** We held that any snapshot may serve a second copy, since a wrong one can only differ. But to a model that reads its host's clock, a restore is a wait.
The survivor tripped as it waited for the master to give the host up. Its new partner tripped as it was restored, a few steps before. The model acted on that only in a later step, so they agreed.

**Rule.** After a wait, a restored open copy counts only if it has first repeated 4,096 rows that were confirmed without it. A model that acts on the restore within those differs, and a copy from step 0 judges.
So that there is such a snapshot, hosts are told to store an open group's 4,096 steps late. Any nearer one is dropped for a replay.

| Option | Verdict |
| --- | --- |
| No restored open copy after a wait | Our first fix, and the only one with no limit. But every death is a wait, so `exact_state` lost its purpose, and the promise about late deaths failed its test. |
| **An old snapshot, tried on confirmed rows** | Chosen. It needs nothing of hosts or the vault. |
| Have the vault keep old snapshots beside the newest | It would spare the longer replay where there was no wait, for another rule in the vault. |
| Let `exact_state` also vouch that the state holds no time | A false word gives wrong rows in silence. |

**Cost.** A restored open copy replays 4,096 to 8,192 more steps: 4 to 8 s at 1 ms a step. In a run's first 8,192 steps, a wait can mean a replay from step 0. Contained models lose nothing.

**Tests.** `test_nor_one_that_a_restore_changed_as_the_outage_did`. Two others restored an open copy early in a run, and keep their assertions:
`test_a_survivor_and_its_restored_partner_take_each_step_a_second_apart` now sets the distance to 256 steps, and `tests/promises/test_snapshots_are_confirmed.py` kills its host at step 8,500 and not 4,000.

## What is left

A model with `exact_state` that notices a wait, and shows nothing of it for 4,096 steps, can still agree with its restored partner after a host's death. A limp mode that only bites at high load would do that.

## Why the replay after an outage stays (4463)

Rows after a wait need a second computation that had none, and only one from step 0 is such.

| Option | Verdict |
| --- | --- |
| Go on from an old snapshot there too | [Built](../experiments/restore_after_a_wait.patch). In the simulator it saved the replay after cuts and takeovers. But it would widen the limit above from deaths to every outage, where a replay catches such a model today. |
| Save at once, and replay before the run finishes | Wrong rows would be saved, and the outage would then fail the run. |
| Give an open model its run's clock | Its threads, programs and servers need the true one. |
| Have workers tell a new master how long they stood | Safe, and not built. It spares only handovers of under a second. |

Bug 4160 asks to let such a snapshot give *new* rows, where there is one seat. Other suppliers' units would step on them, so that is less safe still.
