# 723. After an accepted loss, a follower with the best directory does not stand

**How it shows.** Found by a tester (a model) of the operator's tools. Four founders were backed up, one was replaced, and the directory then changed its master with no entry after that.
The three that were left got their backups. The newcomer, which was no member of the directory, started on its own newer disk without a witness.
`--accept-loss` succeeded, but the directory got no master: the founders stayed `starting`, and no customer was served. Restarting all brokers healed it in one try of three, from the backups' directory. No row was seen to be lost.

**Cause.** In their merge the founders learn the newcomer's last position, a record that only opens an epoch. At the acceptance the newcomer drops that record as idle.
The override writes off the removed founder, so the others need a rescue, and with it the newcomer's vote. It refuses, as its copy is better.
Nor does it stand: it is no member, its own members are not written off, and it no longer holds the record that the others search for.

**Fix.** A member would have learnt in its merge what it lacks, and so have stood in the rescue. A follower of the directory now learns it from the search, in `Losses.on_search`.
It does so only if the directory involved a written-off broker, the record precedes the last override, its own merge after the halt is over, and it has waited three tries for a master.

**Why it loses nothing more.** No rule for voting or winning changes, no record is dropped, and no broker lowers what it knows to be saved. The follower only raises that.
A candidate that knows it lacks a saved record needs the vote of every broker that is not removed or written off, and any with a better copy refuses. That is the best copy, which the operator accepted.

**Cost.** None without a write-off. The follower stands only after its three tries and the next search.

**Not built.** Both of these were rejected by reading, and not run. Letting the follower stand in an ordinary election: the founders' votes would not count, as it lacks a record that they know was saved.
Lowering what the founders know to the best saved position: a majority could then elect, without the vote of a broker that holds more.

**Test.** `test_restored_founders_go_on_from_a_followers_directory_that_ends_in_an_idle_epoch` in `tests/broker/restore/test_timelines.py` fails on all three seeds without the fix.
With it, the tester's two scripts passed on real processes, in one try each. So did `tests/log`, the brokers' tests of overrides and restores, and the usual seeds of the four simulators below.
From seed 7230000, none failed of 300 in `sim`, 200 in `sim.disaster`, 100 in `sim.write_offs` and 40 in `sim.operations`. We did not count how many of those reach the new branch, and did not run `sim.system`.
