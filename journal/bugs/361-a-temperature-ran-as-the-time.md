# 361: A temperature was taken for the time

**How it showed.** In `Seconds,speed,T`, the speeds ran over the rising temperature. Found by a tester (a model) of the
clients.

**Cause.** An unconnected `t` in either letter case was the time, if no column had a better name.

**Fix.** With no unit of time in its heading, it needs two of three signs: it is a small letter, it is the first column,
and no other heading shows a time. Otherwise `time = ...` is asked for.

**Cost.** `speed,T` needs `time = "T"`.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
