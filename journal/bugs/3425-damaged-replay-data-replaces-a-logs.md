# 3425: Damaged replay data replaces a log's (open)

**Who found it.** A review of retrieval. It was shown on the fake clock, and not tried on a fleet.

**How it shows.** After a restore, a run finishes again while the archive is away. The archive has it finished too, with its `exchange` file damaged. The log is dropped, and `convoy host replay` is then refused. The rows are whole.

**Cause.** That file does not count towards a version's worth, and the archived version wins a tie.

**Why it is open.** No fix has been tried in code. Counting the file like the others would give up sound rows for replay data. Taking only the log's `exchange` would pair one computation's initial values with another's rows. It should be safe where both have the same job and rows, which needs a comparison that retrieval lacks.

**Test.** In `tests/broker/archive/test_versions_with_broken_files.py`, expected to fail.
