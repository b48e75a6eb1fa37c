# 723. After an accepted loss, a follower with the best directory does not stand (open)

**How it shows.** Found by a tester (a model) of the operator's tools. Four founders were backed up, one was replaced, and the directory then changed its master with no entry after that.
The three that were left got their backups. The newcomer, which was no member of the directory, started on its own newer disk without a witness.
`--accept-loss` succeeded, but the directory got no master: the founders stayed `starting`, and no customer was served. Restarting all brokers healed it in one try of three, from the backups' directory. No row was seen to be lost.

**Cause.** In their merge the founders learn the newcomer's last position, a record that only opens an epoch. At the acceptance the newcomer drops that record as idle.
The override writes off the removed founder, so the others need a rescue, and with it the newcomer's vote. It refuses, as its copy is better.
Nor does it stand: it is no member, its own members are not written off, and it no longer holds the record that the others search for.

**Test.** `test_restored_founders_go_on_from_a_followers_directory_that_ends_in_an_idle_epoch` in `tests/broker/test_timelines.py` is expected to fail.
