# 437. The chaos would have missed a needless start

**How it showed.** On made-up records, "others go on" let an opening with a model of 30 s last 66 s beside one cut of a broker, which is room for [bug 111](111-any-fault-restarted-all-models.md) itself. A fault that cost
no copy earned a start. Excuses did not lapse while their fault lasted, and added up in the second computation, to 186 s. Found by a tester (a model) who reviewed the mend of 203.

**Cause.** An excuse was an amount of time, and was charged only for the seconds that the rule watched.

**Fix.** It is a deadline, counted from its cause. A fault counts only if a rebuild of that unit is then listed, or the run is never seen to save again. Those records now allow 47 s for the opening, and 6 s elsewhere.

**What stays excused,** each because it is forced: the first start, that of the second computation, and one for each lost copy. A start that begins again during a stall is not noticed.
A second copy that is rightly lost and takes long to regain its highest step can raise a false alarm.

**What remains.** A further tester (a model) showed that this is looser than before in three ways. Each `stalled` status renews the deadline, so cuts of a broker every 35 s excuse an opening for ever.
A run that has saved again after a recovery may stand for what is left of that deadline. And the start of the second computation gets 45 s, where it got 36. The first is an expected failure.

**Tests.** Three in `tests/promises/test_checker_progress.py`. The test of a lapsing excuse now lists the recovery that earns it.
