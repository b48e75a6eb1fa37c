# 3160: A cancelled rerun handed on an original that could fail nothing

**How it showed.** Found by a tester of the clients. A failed, or was deleted. Its rerun B was cancelled. After a host's file changed, B's rerun finished with other bits than B's.

**Cause.** 2904 asked only which of the two had more rows. A difference from a failed run is only a note, and one that is gone is not read.

**Fix.** A cancelled rerun with rows hands on its original only if that did not fail, finished or has as many rows, and can still be read.

**Cost.** One request for a block, for each such rerun. If the original is out of reach, `rerun` fails and can be tried again. An original that goes after the submission still gives only a note.

**Test.** `test_a_cancelled_rerun_hands_on_no_original_that_can_fail_nothing` in `tests/broker/runs/test_reruns_fleet.py`.

**Other options.** Comparing with both can never pass if B was cancelled because its bits were wrong.
