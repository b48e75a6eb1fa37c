# 3167: `explain` gave a paused batch a time of finishing

**How it showed.** Found by a tester of the clients. It said "about 40 s left", and nothing of the pause.

**Cause.** A paused run is `queued`, and only its note tells it from others.

**Fix.** Such a run has no forecast, and the reason is that note, which says how to resume.

**Cost.** None.

**Test.** `test_a_paused_batch_has_no_forecast` in `tests/client/api/test_commands_on_nights.py`.
