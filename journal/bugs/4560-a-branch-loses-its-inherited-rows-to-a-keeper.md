# 4560: a branch can lose its inherited rows though every host is sound

It cost time only: the rows were right.

**Seen.** On a fleet under faults, a branch of `exported` restored all 16 units at step 800. A second later it took back its unsaved rows, and computed them with round trips.

**Likely cause**, from the audit logs alone. Many second copies were first placed on their working copy's host, and then moved. Some of those that moved restored nothing, on the host that had kept the group's other state. [Bug 4661's rule](4661-a-keeper-confirmed-its-own-state.md) then takes back the whole run's unsaved rows.

One host's death can do the same, and so rebuild all units (reported as 4663).

**Fix.** [Trails](../trails.md) replaced that rule. At most that group replays, and no row is taken back.

**Test.** `test_a_missing_state_costs_a_branch_no_row_and_no_other_group_a_step`.
