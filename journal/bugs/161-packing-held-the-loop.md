# 161: the search for a packing held up heartbeats

**How it showed.** Found by reading. `never_fits` took 0.7 s in one go for 1,000 units on 40 hosts with few seats, and a piece of a batch may have several such runs.
A calm broker is given up after 0.8 s of silence.

**Fix.** The search yields as it goes, and the broker pauses it after every 4,000 units that it has looked at. Counting a run's models is no longer quadratic.

**Cost.** Offers may change during a search. The verdict then mixes two moments, either of which could have been used before.

**Not built.** Moving it to the resolver's process would send every host's offers with every request.

**Test.** `test_the_search_for_a_packing_lets_heartbeats_through` in `tests/master/test_long_work.py`.
