# 4400: an outage tripped a watchdog in both copies

**Seen.** An open model had a watchdog on its host's clock, and was fed by a chain. Its upstream supplier was cut off for 8 s.
The run finished with 543 of 1,001 rows wrong, and no note.

**Cause.** An open model's second copy takes each step a second after the first. That shifts it in time, but keeps its gaps:
once it had caught up, both waited before the same step, and both tripped there.

**Rule.** A copy that has waited over a second near where the group's new rows did confirms no later row. A new line from step 0 takes its place, and has no wait there.
If the model has noticed, the rows differ, a third copy decides, and the unsaved ones are taken back. A new master cannot know how long the run stood, so it assumes a wait.

| Option | Verdict |
| --- | --- |
| Keep the second copy a step behind, so that the two wait before different steps | Our first fix. A unit with a longer step, or one that acts on its watchdog in a slower task, still agreed. |
| Let the old second copy go on saving, and replay only before the run finishes | No pause, but wrong rows would be saved, and the outage would then fail the run. |
| **Save nothing until the replay has passed the wait** | Chosen. The run computes on, and its rows become drafts. |
| Have workers report their own waits | More exact, but a new field on the step path. The master sees the gaps between blocks, less their CPU. |

**Cost.** Each outage or change of master costs an open group a replay, and saving waits for it. If waits keep coming, such replays take a quarter of the time at most.

**Left.** A gap does not count if two of the last six were over half as long, or a steadily slow run would replay at every step. A model that bears the first such gaps and trips on a later one is not caught.
Nor is one whose copies waited over 4,096 steps apart, if it acts on that only after both. Those are the accepted limit that two copies can fail in the same way.

**Test.** `test_no_row_is_saved_that_an_outage_changed_in_both_copies`.
