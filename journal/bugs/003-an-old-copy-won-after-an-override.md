# 3. After an override, an old copy overwrote a whole one

**How it showed.** Found by the directed tests of 0.4.0. With four brokers, two were written off, and a batch that a survivor held whole no longer existed.
With five, the directory went back although two followers had all of it: a finished batch vanished, and a deleted one returned.

**Cause.** A candidate asked only the brokers that its own copy named. An old copy does not name later members, and no copy names the directory's followers.

**Fix.** After an override, a log needs a majority that counts the written-off as against, or else the vote of every broker that is left
(`Elections._rescued_by`). Any broker may stand. The simulator then led to three more rules: an override is answered only once it is on disk, it writes off the removed
brokers too, and a broker whose disk may be old hears all that are up before it stands.

**Cost.** A log that has lost its majority waits until every other broker is up or written off; the override names those that are down.
A broker that starts without a witness while another is down stands for no log for 3 s.

**Test.** In `tests/broker/upkeep/test_membership.py`, from `test_a_former_member_with_an_old_copy_loses_to_a_member_that_it_never_heard_of` to the override that outlasts a crash.
`tests/sim/operations` fails with the old rule planted, and `tests/sim/write_offs` tries the log alone.
