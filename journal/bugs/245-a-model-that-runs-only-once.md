# 245: a model that will not overwrite its report cannot be computed twice

**How it showed.** A model made a file under `shared_paths`, and refused to start if that existed. Its run was `stalled` with all rows saved, and said why. Found by a tester (a model) of the rows.

**Cause.** The second copy meets what the first has left. So would any recovery.

**Tried.** After two second copies had failed to start, the next was given an empty folder of its own in place of each shared path. Its rows were compared as ever. On a fleet, one run each, watched for 14 s:

| The model | As it is | With an empty folder |
| --- | --- | --- |
| will not overwrite its report | stalls | finishes in 2.9 s |
| does that, and reads a licence file from the same folder | stalls | stalls |
| locks a file there for its one licence, which another process holds | waits, rightly | **runs without a licence**, and finishes in 8.3 s |

It was taken out: it defeats a supplier's licence check, which is what shared paths are for.

**Why it stays.** Take a model that makes a report with `O_EXCL`, and one that makes a licence's token so, which its manager clears some time later. Both first copies leave a file, and both second copies fail on it, with the same calls.
The file must be hidden from the first, and must not be from the second. Failing the run would be wrong for the second too, and finishing unchecked is [bug 20](020-unrepeated-rows-finished.md), which is how 0.4.0 ran it. The rows can be
read with `--partial`, and the run goes on once the file is removed. The supplier's guide says so.

**Also weighed, and not built.** Hiding only the files that the run's first copy made would spare other processes' locks. But the second copy's token must then be hidden too, or it would replace the
first one's, so its licence manager would not count it. Deleting them destroys the supplier's report. A time limit fails a run that has all its rows, whenever a licence is away for longer.

**Tests.** `test_a_model_that_will_not_overwrite_its_report_finishes` in `tests/master/test_hopeless_starts_fleet.py` is expected to fail.
`test_while_it_cannot_be_done_the_run_stalls_with_the_reason_and_may_be_cancelled` in `tests/master/test_repeats.py` shows the stall and its reason.
