# 2843: the real brokers repeated a clone's cancellations

**Fixed.** Found by a review that looked for siblings of 2841.

**How it showed.** A clone cancelled a run that was under way, and archived it. The real brokers read that end, and cancelled their run too.

**Cause.** An archived end was always taken for one that a restore had undone.

**Fix.** An index says if its writers awaited a claim. Its unfinished runs then stop no run that is under way.

**Cost.** A field in the index. If its writers were the real brokers, the cancellation must be repeated after a later restore.

**Test.** `test_the_real_brokers_do_not_repeat_what_a_clone_cancelled`.
