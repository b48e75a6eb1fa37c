# 498: A `map` on recorded states ran drive as reverse

**How it showed.** A recording numbered drive and reverse the other way round than its model. The map `[["drive", "drive"], ["reverse", "reverse"]]`
was accepted and changed nothing. A right map of numbers swapped the states of a sweep's second recording, which was numbered like the model. A
check of the model's gear against the recorded one passed by number. And a code that the model lacks, such as 0, could not be mapped at all.
Found by a tester (a model) of the clients.

**Cause.** A column took its input's items, so those also read a map's left side. The guard of 371 passed over every mapped code, and checks
never saw the recorded names.

**Fix.** A name on the left is the recording's, and a number may be any code. The guard judges each state as it arrives, unless the map names it.
A check or a figure with `minus` has the same guard.

**Cost.** To replace one state by another on purpose, the map must name it, or the connection needs `factor = 1`. A name on the left that is
neither recorded nor the input's is refused, unless the map names every recorded state.

**Test.** In `tests/scenario/read/tables/test_mdf_conversions.py`, by this bug's number.
