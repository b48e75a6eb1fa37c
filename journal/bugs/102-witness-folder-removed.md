# 102. A cleaned-away witness folder stopped its broker

**How it showed.** With their witness folders removed, as systemd does to a user's `/dev/shm` at logout, all brokers stayed `disk failed`.
Found by the directed tests of 0.4.0.

**Cause.** The folder was made only at the start, and a failed write of the witness counts as a failed commit. That is right while an old witness may remain.

**Fix.** The folder is made again. Where that is not allowed, as in `/run`, the broker goes on without a witness: none is left that could prove an old stamp.

**Cost.** None.

**Test.** `test_a_witness_folder_that_was_cleaned_away_is_made_again` in `tests/log/test_restores.py`. Nothing else was tried.
