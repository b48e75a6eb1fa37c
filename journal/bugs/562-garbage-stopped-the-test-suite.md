# 562. Garbage from one test could stop the whole suite

**How it showed.** `make test` ended two fifths of the way through, with `SystemError: AST constructor recursion depth mismatch`, while it reported an expected failure. Found by the project's own CI, once.

**Cause.** pytest parses a test's source for its report. A collection in the middle of that finalised a subprocess's transport whose event loop had closed. Formatting that error's traceback
parses source too, and Python 3.11's parser cannot be entered twice.

**Fix.** The collector rests while a report is made (`tests/conftest.py`).

**Cost.** None. Such garbage still shows as a warning.

**Not chosen.** Closing the transports of the tests that leave some: any other finaliser would do the same.

**Test.** `tests/test_failure_reports.py`.
