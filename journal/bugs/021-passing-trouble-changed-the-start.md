# 21: a passing trouble changed how a model was started

**How it showed.** Found by the directed tests of 0.4.0. A licence server refused, granted and refused. The model was then told the stop time, and its run
finished with other bits than an undisturbed one.

**Cause.** Two searches that agreed counted as proof of a need.

**Fix.** `scenario/search.py`, for the cluster and `convoy reference` alike: shuffled trials, in which the failure must come every time and the
cure never fail. Any other outcome begins the search again, and a plain start that passes ends it. No number of failures is proof, so this
leaves odds, which [starting and ending](../starting-and-ending.md) gives with the other options.

**Cost.** A model that needs one treatment is started 19 times, not 4. Its neighbours are no longer started again unless their inputs change.

**Test.** `tests/fmi/run/test_initialising.py` tries every series of up to eight answers, and periodic ones. It replaces a test of the two searches.
`tests/master/test_opening_fleet.py` has a real model.
