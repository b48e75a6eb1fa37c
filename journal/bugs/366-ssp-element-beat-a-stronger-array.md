# 366: Offline, an element beat a stronger value for its array

**How it showed.** `g[2] = 9` on a component won over a whole `g` that came from `--parameters` through a connection,
and over a higher binding of its row. Found by a tester (a model) of the clients.

**Cause.** The fix of 223 looked only at the component's own binding of the whole array.

**Fix.** All values are collected first. One is left out, with a note, if a stronger one sets any larger part that holds
it.

**Cost.** None known.

**Test.** In `tests/scenario/ssp/test_ssp.py`, by this bug's number.
