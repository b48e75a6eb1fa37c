# 389: An id of numpy's string type raised TypeError

**How it showed.** A run's id that came from a numpy array could not be passed to the Python client. Found by a tester (a model) of the
readers.

**Cause.** Messages take no subclass of `str`.

**Fix.** The client makes a plain string of it.

**Cost.** None.

**Test.** In `tests/cli/customer/test_meaning.py`, by this bug's number.
