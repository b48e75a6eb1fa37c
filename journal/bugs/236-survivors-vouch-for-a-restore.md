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

**Limit.** Claims are kept in memory. The restore still shows only when a host dials if all survivors were stopped together after those machines, and hosts vouched for
them and then left; or if the restored brokers' processes restart before they have heard any survivor.

**Test.** `tests/broker/test_probation.py`: `test_the_restore_of_a_runs_machines_shows_to_the_brokers_that_do_not_hold_it`.
`test_the_restore_of_a_runs_machines_shows_though_the_other_brokers_restart_together` shows the limit, and is expected to fail.
