# 2055: With the default vault, a late death replayed from step 0 (K8)

**Who found it.** A review of 7361b0ec with directed tests. A host died at step 153,025, and its unit began again at step 0.

**Cause.** Without `vault`, each host keeps its images to itself, and only a group of 10 s or more had a second copy elsewhere. Fleets share a vault, and hid that.
Where a second copy did stand in, status still listed a recovery from step 0. And once both copies were on the surviving host, they stayed there after the other had returned.

**Fix.** [Every group of 1.2 s or more gets its second copy early](../comparing-before-saving.md). A stand-in is listed from the step that it had reached, with `stood_in`.
A second copy that shares the working copy's host moves to a host that has come since. The same case now goes on from step 217,145, after a death at a saved step of 151,605.

**Cost.** A second instance's memory for those groups, within half of a host's. After a death the run saves on at once, but its end waits for a new second computation from step 0, which begins at the death.
A program that takes `from_step` above 0 for a snapshot must now look at `stood_in` too.

**What cannot be fixed.** If seats or memory allow only one instance, and the hosts share no vault, the state was only on the dead host. It may pass neither through a broker nor into a port. The guide says to share a vault for such models.

**Tests.** `test_a_late_death_costs_no_replay_from_step_0_with_the_default_vault` and `test_nor_does_the_other_hosts_death_once_the_first_is_back`.
The first replaces an expected failure of that name, which forbade early copies and so could not pass.
