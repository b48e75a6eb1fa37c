# 437. The chaos would have missed a needless start

**How it showed.** On made-up records, "others go on" let an opening with a model of 30 s last 66 s beside one cut of a broker, which is room for [bug 111](111-any-fault-restarted-all-models.md) itself. A fault that cost
no copy earned a start. Excuses did not lapse while their fault lasted, and added up in the second computation, to 186 s. Found by a tester (a model) who reviewed the mend of 203.

**Cause.** An excuse was an amount of time, and was charged only for the seconds that the rule watched.

**First fix.** It became a deadline, counted from its cause. A fault counts only if a rebuild of that unit is then listed, or the run is never seen to save again. Those records then allowed 47 s for the opening, and 6 s elsewhere.

**That was looser than before** in three ways, as a further tester (a model) showed. Each `stalled` status renewed the deadline, so cuts of a broker every 35 s excused an opening for ever.
A run that had saved again after a recovery could stand for what was left of the deadline. And the start of the second computation got 45 s, where it had had 36.

**Second fix.** The rule is now the plain one, with the statuses left out that fall within a start (`checker/slow_starts.py`). A start lasts its model's time, in one piece, from when it is due.
Only a stall or a fault in its first 5 s puts it off. It is over as soon as status shows that: a saved row, a repeated step, or a listed rebuild.

| The longest standstill that passes, with a model of 30 s | Any other run | First fix | Now |
| --- | --- | --- | --- |
| Before row 0 | 18 s | 48 s | 48 s |
| The same, stalled for a moment every 35 s | | no limit | 48 s |
| At the start of the second computation | 6 s | 45 s | 36 s |
| Once it has saved again after a recovery, or repeated a step | 6 s | up to 45 s | 6 s |

**What stays excused,** each because it is forced: the first start, that of the second computation, one for each lost copy, and one for the audit of a restore. Status lists no rebuild before row 0,
so there any kill or long silence of the unit's host counts as a loss. It does not show where a second copy or an audit is, so while one starts, that of any of its supplier's hosts does.
A second copy that is rightly lost and takes long to regain its highest step can raise a false alarm.

A third review found that cuts of 1 s, a drain before row 0, a worker's pause on another host and queueing again each still earned a start. They no longer do.
A fourth, with 36 planted records, found every run without a slow model judged no looser than at `86f7b32`. But a worker's pause of 1 s, a one-way cut of 1 s and a drain in mid-run each still earned a start.
They no longer do, by that tester's change.

Every kill of a worker on the unit's host still does, as a record does not say whose worker it was. Noting which models the killed process had loaded would close that. We did not build it:
a group may span several processes, and one that is killed before it loads its model would raise a false alarm.

**Records.** Seeds 52001 to 52005 of `production`, with `--runs 10` so that they have the slow model, made 111 faults on three cores and compared 1.4 million rows. All keep this rule.
The first broke another, by a flaw of the checker ([520](520-damaged-terms-were-taken-for-a-secret.md)).

**Tests.** `tests/promises/test_checker_progress.py`. The test of a lapsing excuse now lists the recovery that earns it.
