# 4042: A verdict that named no judge passed for a current one

**How it showed.** 7361b0ec passed a ramp that reaches 9 against a limit of 5 (bug 3170). Once the rows had expired, 0.6.0 still said `passed`.

**Cause.** That build's archived verdicts name no judge. The fix of 2020 worked one out from the plan's edition, and the fix of 3170 made that inference false.

**Fix.** The inference is deleted. A verdict that names no judge is withdrawn: the run is `not judged`, and keeps its numbers.

**Not chosen.** Raising `JUDGE_VERSION`, which would also void every sound verdict of 0.6.0 whose rows have expired.

**Test.** `tests/judge/test_older_judges.py`.
