# 19: a replay that differed was ignored

**How it showed.** A model read the clock from 60 s on. Its host was drained, the move's replay differed, and the run finished with no note.
Found by the directed tests of 0.4.0.

**Cause.** The table dropped a move or a standby whatever had befallen it. A recovery's first difference lived only in the master's
memory until another replay passed, as did a wrong fingerprint. Nothing was logged.

**Fix.** `copies/differences.py` logs each difference, in every role, and keeps it in the places record. The run does not end until
another copy from step 0 has judged it: an audit, or with no seat to spare a replay after the last step. A second difference fails
the run. One that is outvoted stays as a note.

The working copy has passed every earlier step, so it would have cleared each difference at once. It is named in the record as no judge.

**Cost.** One more replay for each difference. If only one host can replay and that host is at fault, the run now fails, as it did after a recovery.

**Test.** `tests/master/test_differences.py`. It replaces two tests which required that such a run finish.
