# 243: a second copy queued for the licence that its own first copy held

**How it showed.** A model waits in line for its only licence. Four runs of under a second took 183 s, and one failed as hung. Found by a tester (a model) of the rows.

**Cause.** The finished working copy was kept unless the second was refused.

**Fix.** It ends as soon as the second has its place.

**Cost.** None.

**Test.** `test_a_model_that_queues_for_its_only_licence_does_not_wait_for_its_own_first_copy` in `tests/promises/test_computed_twice.py`.
