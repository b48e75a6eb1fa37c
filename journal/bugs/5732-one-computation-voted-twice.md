# 5732: One computation could vote twice after a takeover (fixed)

**Found** by a review of the code.

**How it showed.** A copy differs, so its role gets a new line, while its heir goes on in the old one. A new master then saved the heir's rows with no second computation, if one host's word was enough.

**Cause.** The master took a copy's line from its role, and so counted its rows for both lines.

**Fix.** A copy's place has its line.

**Test.** `test_a_copy_that_has_outlived_its_line_does_not_vote_again_under_a_new_master`.
