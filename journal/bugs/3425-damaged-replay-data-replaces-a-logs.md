# 3425: Damaged replay data replaces a log's

**Who found it.** A review of retrieval. It was shown on the fake clock, and not tried on a fleet.

**How it shows.** After a restore, a run finishes again while the archive is away. The archive has it finished too, with its `exchange` file damaged. The log is dropped, and `convoy host replay` is then refused. The rows are whole.

**Cause.** That file does not count towards a version's worth, and the archived version wins a tie.

**Fix.** If a run's archived `exchange` cannot be read, and its ended log has the same job and the same rows, the batch is gathered anew with the log's exchange. The status and the rows still come from the archive. Counting the file like the others would have given up sound rows for replay data.

**Cost.** Such a run's rows are read from both places, and its batch is written again, which needs every archive.

**Limits.** A log with another job or other rows gives no exchange, as it belongs to another computation. Nor does any if the file is missing, rather than damaged, and another run of it has no such log: the batch would wait for a file that may never come.

**Tests.** `test_damaged_replay_data_does_not_replace_that_of_a_log` fails without the fix. The next shows that other rows get no exchange.
