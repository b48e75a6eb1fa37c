# 4223: Cancelling a paused or stalled run dropped all that it had computed (fixed)

**Found** by a reviewer of [the two copies](../two-copies.md).

**How it showed.** A model has one seat, or a licence server and no `seats`, so all its run's rows are drafts. If the run was paused or stalled when it was cancelled, or then lost its master, it ended with no rows.

**Cause.** Only a master's memory said that a group was alone. And any stall ended a cancelled run, even one for a supplier whose rows were all confirmed.

**Fix.** The places say which groups are alone. Any master of such a cancelled run gets places, and has the drafts confirmed. If a group lacks a host for a minute, the run gives up only the steps that this group has not confirmed.

**Cost.** Such a run waits for its seats and its replay before it ends. It still ends at once if it stalls while other runs wait for its seats or its master's memory, since nothing could then bound the wait.

**Tests.** `tests/broker/runs/test_slow_cancellations.py`.

## Why such a run still saves nothing before its last step

A row is saved once a second instance has given it.

| Option | Verdict |
| --- | --- |
| Start a second instance, and end it if that is refused | It takes the last licence, and another run's first copy is refused instead (bugs 242 and 2427). Users outside Convoy draw on the same server, so no probe can show that one is spare. |
| Take turns, each from its own saved state | Such a state [may not lead](4160-an-impure-model-replays.md). |
| Take turns from step 0: end the working copy at step n, and let a replay confirm those rows and go on | Safe. But the last step still needs a whole replay, so each turn adds n steps. One at a quarter makes every such run 12% longer, to show a quarter of its rows early, and lets go of the licence in between. Not built. |

Drafts survive all that saved rows do, and a failure or a cancellation confirms them. So what is left is that they cannot be read early. `seats = 2` ends that.
