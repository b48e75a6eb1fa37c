# 2904: A cancelled rerun handed on an original with fewer rows

**How it showed.** Found by a review for siblings of 2561. A was cancelled early, and its rerun B late. B's rerun finished with other bits than B's, and no note.

**Cause.** An unfinished rerun always handed on its own original, so only A's few rows were compared.

**Fix.** A cancelled rerun with more rows than its unfinished original is itself the original.

**Cost.** Its rerun is compared with B alone, and not with A too.

**Test.** `test_a_cancelled_rerun_with_more_rows_than_its_original_is_itself_the_original` in `tests/broker/runs/test_reruns_fleet.py`.
