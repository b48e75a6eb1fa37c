# 374: The Python API raised TypeError for numpy's values

**How it showed.** `result(run, start_s=frame.time[i])` failed after all rows were fetched, and so did a priority of
numpy's. Found by a tester (a model) of the clients.

**Cause.** They reached the encoder as they were given.

**Fix.** `result` and `submit` make Python's own numbers and texts of them.

**Cost.** None known.

**Test.** In `tests/client/api/test_numpy_values.py`, by this bug's number.
