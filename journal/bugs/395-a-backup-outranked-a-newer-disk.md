# 395. The override preferred the backup to a newer disk

**How it showed.** Found by a tester (a model) of the operator's tools. Whole machines were restored, and halted when the host dialled 6 s later. One real disk turned up and was put in, as the manual says. After the override its finished run was gone.

**Cause.** Brokers in doubt elect masters. The backup, with one opening record of a higher epoch, counted as the better copy.

**Fix.** When a loss is accepted, a broker that nobody has vouched for drops the last epochs of each log while they hold only an opening record that changed nothing.

**Not taken.** Electing nobody in doubt: every run would wait for most hosts after a power cut. Dropping all that was saved in doubt: a broker that catches up fetches confirmed records then.

**Real records.** At first a log still won if the restored brokers had saved more than that, as when a host that had been away since the backup brought new terms.
Each copy now marks the first record that it took in doubt, until somebody vouches. In the merge after an accepted loss, it drops those records if a peer has saved one that it lacks,
and only they rank it higher (`log/forks.py`). No customer has seen them, and nothing is dropped unless that peer holds a better copy.

A broker that had missed the halt was sometimes vouched for before it heard of the override, and then kept its records. Nobody now vouches for one that knows of fewer overrides.

**Two confirmed histories.** If the restored brokers were vouched for, they may have served customers, and one history must go. Theirs stays. The override names the brokers whose entries
of the directory it would erase, and is refused once unless that broker has just said so. Steps of runs are not named, as they are computed again.

**Cost.** One more write of the head of each log that was written to in doubt. An override asks each broker one more question. A broker with such records that missed the halt waits for all brokers too, as the halted ones do.

**Tests.** `test_a_newer_disk_that_turns_up_outranks_the_masters_that_restored_brokers_elected` in `tests/broker/restore/test_startup_check.py`. In `tests/broker/restore/test_timelines.py`,
`test_a_newer_disk_outranks_what_restored_brokers_saved_in_doubt` and the one after it.
