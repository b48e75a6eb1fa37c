# 2068: Ctrl-C leaves a pilot running

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** Ctrl-C while `tune` was submitting left those pilots running.

**Cause.** A batch was noted only once its submission was answered.

**Fix.** The submission is noted first, with a key. If it had no answer, it is repeated at the end, which names its batch, and that is removed.

**Cost.** Such an exit takes one more submission.

**Test.** `test_pilots_are_removed_though_their_submission_was_not_answered`.
