# 886: A pause is blamed on a sound image

**How it showed.** A restored runner was stopped for longer than `hang_timeout_s`. The run said that a snapshot proved unfaithful, and its next four recoveries began at step 0: 13 to 24 s, against 0.8 s. Found by a tester (a model) of runners.

**Cause.** Any failure of a restored copy was laid to its snapshot. That suits a copy that lives only until its audit, but one from an image lives to the run's end.

**Fix.** It is rebuilt from an image once more. Only if that copy gets no further does a replay from step 0 judge the image.

**Test.** `tests/master/test_images.py`, by this bug's number.
