# 2013: Grouping changed a difficult start

**How it showed.** Two interlocked pumps both start late. A tank ended at 0 on hosts with scouts, and at 100 without. Found by a review of 7361b0ec with directed tests.

**Cause.** The groups decided four things. Scouts, suppliers and measured costs decide the groups.

1. Which of two late units woke first.
2. Which of two units with a value that is not finite was treated first.
3. Which group's failure counted, if several failed in one round.
4. Which unit failed first within a group. It set, or started, all its units before it read any. So a later unit's failure hid an earlier one's, but only if the two shared a group.

**Fix.** A plan has one order, `Plan.turns`: that of its units if each loop were one group. Every real group has its units in that order. With `starts_in_turn`, a group reads each unit before it acts on the next.
So the first failure among the groups' first failures is the same in any grouping. The master and the reference both follow it.

**Stored runs.** A replay follows the saved exchange. A plan with no order of its own has that of its groups, and a plain rerun passes that on, even if it is grouped otherwise. It keeps the old calls of item 4 too.

| Option | Why not |
| --- | --- |
| The order of the groups without scouts | Fewer runs would change, but taking a model from another supplier would reorder the start. |
| Hosts report the call that failed | A crash reports none. |
| A capability for the new fields | Older clients could then read no new run, though the fields do not concern them. |

**Whose bits change.** Only runs in which two units needed a change to start, or failed in the same round.

**Limits.** An older broker or host that takes part in a start uses the old order, and so does a rerun by an older client. Such a rerun is compared with its original, and fails if it differs.
Step 1 is asked of groups in batches, so where connections have no delay, two units that both fail in it may be told the stop time in either order. That could matter only if telling one cures the other. No case of it was built.
The checker's own loop still sets all units before it reads any.

**Test.** `tests/master/test_any_grouping.py` runs a real master and real models, with seeded difficulties, suppliers and groups. Some seeds fail with items 1 to 3 alone mended.
