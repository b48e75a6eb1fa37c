# A failed run's file kept last night's rows

**How it showed.** In a folder that is used every night, the file of a run that failed still held the night before. If
all runs failed, only the first was named, with exit status 2.
Found by the directed tests of 0.4.0.

**Cause.** A run with no result was skipped, and nothing looked at its place.

**Fix.** The earlier file and its manifest are renamed to `_NAME.EXT.stale`, as is a batch's table if no run can be
written. Every error is named, and the status is 1. A refusal that is the request's fault, such as a misspelt signal,
still changes nothing. Nor does a refused `results RUN -o FILE`.
`convoy reference` sets files aside likewise.

**Cost.** `export` of a batch with no finished run returns its errors, where it raised `Refused`. At most one stale file
is kept for each name.

**Test.** `test_a_failed_run_does_not_keep_last_nights_file` in `tests/client/api/test_commands_on_nights.py`.

**Tried.** A suffix alone is not enough, as pyarrow reads every file of a folder whose name does not begin with `_` or a
dot.
