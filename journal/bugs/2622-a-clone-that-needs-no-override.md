# 2622: a clone that needs no override passed for the archive's owner

**Fixed, but for a clone with the machine's memory (2842).** What was left of 2110, found by a review.

**How it showed.** Current clones of all brokers, which nothing halts, could delete from the archive until the real cluster next marked it.

**Cause.** They see what the real brokers see after a power cut. So either both may delete unasked, or neither.

**Fix.** Neither. The directory records each broker's kernel boot id, hashed with its home. While one recorded boot still runs, the others are brought up to date. If none does, brokers only add and mend files until a claim. Mending no longer waits for a claim after an override either, as it removes nothing.

| Also weighed | Why not |
| --- | --- |
| A claim after every start with no witness | The witness is optional, and `fleet down` removes it, so plain restarts would need one. |
| A bid that running brokers refuse | It misses the case in which the real ones are down. |
| Deleting waits a day | A trial can last longer. |

**Cost.** A new entry, and two fields of the beat. After all machines have restarted together, which on one machine is every reboot, deleted runs' files stay and the retention waits until `claim-archive`. `broker list` and `archive_trouble` say so. That claim does not suspend the retention. Runs, archiving and mending need nobody.

**Tests.** `test_a_clone_that_needs_no_override_deletes_nothing_while_the_real_brokers_are_down`, whose clone now has a boot id of its own, and the tests of restarts and power cuts in `tests/broker/archive/test_clones.py`.
