# 643. One broker's backup made others drop finished runs

**How it showed.** Found by a tester (a model) of the operator's tools, with five brokers. Two were removed, and all were then restored from before that. Later one broker alone got a backup from after the removals.
The two dropped their copies at their next reboot, and nobody made new ones. All showed `up`. One lost disk then lost 10 of 100 finished runs.

**Cause.** [402](402-a-backup-revived-an-undone-removal.md)'s fix let a move stand if the cluster has its new members, "as they can serve it". That was a wrong guess: the restore had taken their copies away.
The backup's copy rested, believed that they held the run, and told the former members to retire.

**Fix.** Such a backup takes back every move of an ended log, unless it led away from a broker that is still removed or written off. It also forgets which logs it had left.
That only makes it an older disk, and its merge brings back the moves that stand. Until then it tells nobody to retire.

**Evidence.** On a simulated cluster, with removals or long outages, and random reboots, 10 of 20 seeds ended with too few copies before, and 0 of 60 after.
Another 90 mixed in moves that stand, and backups on up to three brokers, and lost nothing.

**Not taken.** Having the backup lead each such log, and copy it to the new members. That would not help where the backup had itself left the log, and has nothing to copy.

**Cost.** That broker keeps spare copies until their members next merge. If two brokers get such backups at once, they can tell each other of an undone move before they know that they are old. The brokers then halt a second time, with no row lost. One of the 90 seeds did.

**What failed.** Cutting only the move. The record that opened its master's epoch then ranked the spare copy above the members', so it refused to retire and kept asking for a master. A further tester (a model) saw that in 57 of 350 simulated histories.
That record now goes too. A few copies still stay awake, in 3 of 80 histories, with no harm seen.

No test fails without the two guards for the moment before the present directory arrives: 18 tried timings all passed without either. They are there by reasoning alone.

**Test.** `test_a_backup_with_undone_moves_among_present_brokers_costs_no_copy` in `tests/broker/restore/test_timelines.py`. The tester's script passes on a fleet.

**Since 0.6.0,** [generations](../generations.md) have replaced this fix.
