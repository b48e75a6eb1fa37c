# 5262: One stray 404 made `recover` record sound runs as deleted

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** The new cluster wrote tombstones, `prune` removed the files, and later recoveries believed it.

**Cause.** A run with no readable status got a `Deleted` entry. Likewise, an index or rows that were read once and then not again were passed over in silence.

**Fix.** Each file is asked for twice. One that is intact at one read and not at another stops the command. A run that an index lacks is recorded as inferred, which writes no tombstone and prunes nothing. Lost initial values, and stores without any directory, are now reported too.

**Cost.** A damaged file is read twice.

**Test.** `test_wrong_answers_delete_nothing_and_hide_nothing` and the next in `tests/broker/recover/test_nothing_made_up.py`, and `hear_wrong_answers` in the random histories.
