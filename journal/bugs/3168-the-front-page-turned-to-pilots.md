# 3168: The dashboard's front page turned to `tune`'s pilots

**How it showed.** A tester of the answers ran `tune` while the front page showed last night's batch. The page turned to the pilots, and then stayed at "No such batch", as they had been deleted.

**Cause.** The page follows the newest batch, and on purpose never goes back to an older one. 2903 had passed over pilots only for `last`.

**Fix.** The dashboard asks for the batches without the pilots.

**Cost.** A field in `GetBatches`. Pilots are not in the page's list of batches either, but their addresses still open.

**Test.** `test_the_front_page_does_not_turn_to_a_pilot` in `tests/web/test_answers.py`.
