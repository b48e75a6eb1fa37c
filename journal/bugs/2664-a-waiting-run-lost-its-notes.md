# 2664: A waiting run that was never paused lost its notes

**How it showed.** A run that waited for a master's memory, and was cancelled then, no longer said that a unit had been told the stop time. Found by a review.

**Cause.** Such a run's status comes from its log, which got the notes only at a pause.

**Fix.** Every record of a begun run's places has them.

**Cost.** Their bytes, in each such record. Most runs have none.

**Test.** `tests/master/test_saved_notes.py`.
