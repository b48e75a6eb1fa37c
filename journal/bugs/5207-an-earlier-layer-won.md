# 5207: An earlier `[tuning]` or pattern won over a later setting

**Found** by a tester of scenarios and results.

**How it showed.** A variant's `resolution = 0.5` did nothing in a tuned file. So did `--set 'resolutions."a.u"=0.5'` before a pattern `*.u`.

**Cause.** `[tuning]` was applied last, whichever layer had it, and a pattern kept its old place.

**Fix.** A step, period or resolution drops the earlier layers' tuning of it. A pattern moves behind a more general one, as in a sweep.

**Cost.** None.

**Test.** The [property test](../layers.md#the-test).
