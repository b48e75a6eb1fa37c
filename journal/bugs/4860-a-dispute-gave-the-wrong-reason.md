# 4860: A run that waited for a third host gave the wrong reason (fixed)

**Found** in the simulator's stories with a faulty host.

**How it showed.** Two hosts contradict each other, and one is then gone. Status said that the unit "may have only one instance", and later that no host would take it.

**Cause.** Status knew only that the group had no second copy, and guessed why.

**Fix.** `Pairing.hold_up` gives the reason from the facts by which hosts are chosen, and names the hosts.

**Test.** `test_a_run_says_that_it_waits_for_a_third_host`.
