# 236. Two brokers of five vouched for the restore of the other three

**How it showed.** Found by a tester (a model) of the guards. The three machines of a finished run were restored with the host off. All brokers were `up`, and the run was `stalled` at step 1,730 of 20,000.

**Cause.** A restored machine looks rebooted, and any broker that is not in doubt ends its doubt. The survivors echoed the commits that it had claimed, but only for
the life that it was in, and it had begun a new one.

**Fix.** `log/claims.py`. Every envelope carries the claims of all brokers' last four lives. A broker that started with fewer commits than it had claimed counts as
having an old disk, so a majority of those halts the cluster, with no host.

**Cost.** About 20 bytes in each envelope for each life of each broker; the time was not measured. A reboot costs nothing more.

**What failed.** Claiming the commits that were read at the start: they may not be synced, and seed 191 of the log's simulator halted in vain after a power cut.
Seed 13 of the operations halted again after the override, as a merge that had waited for a removed broker found the same loss anew. It no longer does.

**Not taken.** Vouching only while few brokers are unproven. The survivors would go on passing on the restored brokers' answers, and honest reboots would wait for hosts.

**Claims are stored.** At first they were in memory. The restore then went unnoticed if all survivors restarted together, or if the restored brokers restarted before they
had heard one. The ledger now has the others' claims, and what the broker's own disk had at each start without a witness. That costs an idle broker one commit a second while others are busy.

- A commit that only stores claims is not claimed, or the brokers would store each other's claims for ever.
- A broker claims nothing in a life that is not on its disk, so a claim in a life that it does not know shows an old disk.
- A slow disk stores claims only along with other changes. With commits of their own, a log on a disk that took 2 s a step elected no master in 30 s.

Whole machines that were backed up one after another now halt when they are restored, with no host: the later backups have claims that the earlier ones lack.

**Limit.** If all brokers die within a second of the first commit that the backup lacks, only receipts show it.

**Tests.** `tests/broker/restore/test_startup_check.py`: `test_the_restore_of_a_runs_machines_shows_to_the_brokers_that_do_not_hold_it`, and the three after it.
