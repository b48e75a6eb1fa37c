# 2284: A death or a drain during an upgrade of hosts replays from step 0 (K13)

**Open.** Found by a review of 7361b0ec, by reading.

**Cause.** An image holds the runner's memory, so it fits only the same program, libraries and instruction sets. Only an early second copy spares such a group its replay.

**Narrowed.** Every group of 1.2 s or more now [has one](../comparing-before-saving.md), where seats and memory allow. A drain never held the run up, as the old copy works while the new one replays.

**Tried.** With the comparison of programs left out, an image was restored into a runner built from the very same sources, with `-O2` for `-O3`. Even that failed as its pages were loaded, with "Bad address". A closer build might load, and then compute wrongly.

**Why the rest must replay.** Memory that one program wrote cannot be shown to mean the same to another. Keeping the runner's program in the vault beside its images would serve an upgrade of Convoy, as long as its commands stay the same. It would not serve one of libc, and an upgraded host would go on running the code that the upgrade was to replace.

**Test.** `test_nor_after_an_upgrade_of_both_hosts` is expected to fail. Its refusal is a stand-in, so it shows only the master's side.
