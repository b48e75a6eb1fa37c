# 395. The override preferred the backup to a newer disk

**How it showed.** Found by a tester (a model) of the operator's tools. Whole machines were restored, and halted when the host dialled 6 s later. One real disk turned up and was put in, as the manual says. After the override its finished run was gone.

**Cause.** Brokers in doubt elect masters. The backup, with one opening record of a higher epoch, counted as the better copy.

**Fix.** When a loss is accepted, a broker that nobody has vouched for drops the last epochs of each log while they hold only an opening record that changed nothing.

**Not taken.** Electing nobody in doubt: every run would wait for most hosts after a power cut. Dropping all that was saved in doubt: a broker that catches up fetches confirmed records then.

**Limit.** A log in which the restored brokers have saved more than that still wins, as when a host that has been away since the backup brings new terms or steps.

**Cost.** None.

**Test.** `test_a_newer_disk_that_turns_up_outranks_the_masters_that_restored_brokers_elected` in `tests/broker/test_probation.py`.
