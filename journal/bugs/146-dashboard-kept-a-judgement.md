# 146: the dashboard kept a judgement that could change

**How it showed.** An ended run whose judgement had once been an error, such as `was deleted` from a broker that had not
heard of it, stayed `not judged`. A run that was judged before its last rows were confirmed stayed `passed`, though
those rows broke a limit. Both were shown with a stand-in for the broker, and not on a fleet. Found by a tester (a
model) of the clients.

**Cause.** The cache was good for as long as `saved_step` stood, while a judgement covers the rows up to `served_step`.
Errors were kept like verdicts.

**Fix.** The cache goes by `served_step`, and an error is asked about again after the usual rest.

**Cost.** A run that can never be judged is asked about every 1 to 30 s while its page is open.

**Test.** `tests/web/test_verdicts.py`.
