# 542. Two brokers that had been moved never found each other after a restore

**How it showed.** Found by a tester (a model) of operating. Two of three brokers got new addresses by `convoy broker add`, and were later restored from before that, or emptied.
Each dialled the other's old address. They stayed `starting`, nobody was served, and there was no halt to override.

**Cause.** A broker's own directory beat the address that a peer listed. The two had to merge from each other before either got the present directory.

**Fix.** Beats say how new their list of brokers is, and the newest list's address counts. A list from before an override that the directory has is ignored, as it may be of [a history that was given up](402-a-backup-revived-an-undone-removal.md).

**Cost.** Three numbers in each beat.

**Test.** `test_brokers_that_have_forgotten_each_others_moves_dial_where_a_peer_lists_them` in `tests/broker/restore/test_timelines.py`.
