# 4661: a host confirmed a spoilt state that it had kept

**Seen.** One host of three erred before a step of `save_at`, in a way that showed only after the parent's end. Branches failed on real processes, and saved wrong rows in the simulator.

**Cause.** A copy that went on from that state voted as the host that ran it. So a sound host was barred for the error, and the keeper could confirm it by a replay.

**Rule.** Once a group has gone on from a kept state, a difference, or a replay on that state's keeper, takes the unsaved rows back. All copies then vote afresh from step 0. [The options](../branches.md#kept-states). [Trails](../trails.md) have since replaced it.

**Test.** `test_a_host_that_has_kept_a_spoilt_state_neither_confirms_it_nor_gets_another_blamed`.
