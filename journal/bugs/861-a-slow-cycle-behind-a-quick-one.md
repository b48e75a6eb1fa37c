# 861: A slow cycle hides behind a quick one

**How it showed.** A feeds B, and B answers on two wires, one of them 2 s late. `convoy check` shows a lag of 0.2 s, and not the 2.1 s that could make the loop
diverge. It shows none for a unit that feeds itself. Found by a tester (a model) of [coupling](../ways-of-coupling.md).

**Fix.** It lists the quickest cycle through each connection. One search from each unit finds them all, so that costs no more than before. Only a scenario's 200 slowest are worked out, as it may have 50,000.

**Test.** In `tests/scenario/resolve/test_times.py`, by this bug's number.
