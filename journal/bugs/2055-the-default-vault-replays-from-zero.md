# 2055: With the default vault, a late death replays from step 0 (K8)

**Open.** Found by a review of 7361b0ec with directed tests. A host died at step 153,025, and its unit began again at step 0.

**Cause.** Without `vault`, each host keeps its images to itself. Fleets share a vault, and hid that.

**What it costs today.** A group of 10 s or more has an early second copy that stands in, unless it has seats, or uses files and has no other host. A cheaper group replays for under 10 s of CPU.

**Not tried yet.** State may pass neither through a broker nor into an open port. That leaves an early second copy for every group without a shared vault, or a guide and a joining command that ask for a vault.

**Test.** `test_a_late_death_costs_no_replay_from_step_0_with_the_default_vault` is expected to fail.
