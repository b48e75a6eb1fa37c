# 436. A new master asked a copy for step 1, which it had taken

**How it showed.** Seed 820008 of the whole system's simulator ended in a worker's `ValueError`, after the fix of 114 and before any release had it. Found by a developer (a model).

**Cause.** One master left step 1 out of its opening, and sent it as an ordinary block. The next, which found no opening in the log, had it in. The host took that for a new question.

**Fix.** A copy that has been sent a block answers only the questions that it has had. For any other it is lost, and replaced.

**Cost.** One more start of that copy.

**Test.** `test_a_copy_that_took_step_1_after_an_unsaved_opening_is_not_asked_to_take_it_again` in `tests/master/test_resuming.py`.
