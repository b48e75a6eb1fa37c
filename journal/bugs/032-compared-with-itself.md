# `compare` compared the newest run with itself

**How it showed.** `compare NAME --exit-code` and `compare BATCH --exit-code` said `identical` of two nights that
differed.
Found by the directed tests of 0.4.0.

**Cause.** AFTER defaults to `last`, and the guard looked only for the word `last` in BEFORE.

**Fix.** `Client.compare` refuses if the two sides, once resolved, share a run.

**Cost.** Giving one id twice is refused as well, since in a script that is the same mistake. Two benchmarks did so, and
now use a rerun.

**Test.** `test_no_run_is_compared_with_itself` in `tests/client/api/test_commands_on_nights.py`.
