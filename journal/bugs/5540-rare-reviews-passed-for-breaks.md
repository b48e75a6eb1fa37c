# 5540: rare reviews passed for breaks in the forecast

**Found** by reading the code, while [reviews were made rarer](../many-links.md#reviews).

**How it showed.** A calm run in lockstep on a busy broker expected up to a third more steps a second than it made.

**Cause.** The forecast leaves out any time beyond 2 s after its next look was due, as that means a stall. Such a run is looked at only every 3 s.

**Fix.** The planned gap between two reviews is not late. It costs nothing.

**Test.** `test_rare_reviews_do_not_pass_for_breaks_in_the_forecast`.
