# 5346: Cheap units lost their loop's lag

**Found** by a tester of the core.

**How it showed.** A loop of five units with their own steps took 0.5 steps a round trip. If each step cost a little more, it took 3.6.

**Cause.** A group steps only once all its units have their inputs. So a group of units that are not wired to each other closes a shorter cycle than the scenario has.
So does one whose units are wired by a long delay, however costly they are.

**Fix.** The resolver works out how far the loop gets in 24 round trips, with the usual groups and with those cut at every connection that lags. It takes the second if that is 1.5 times as far.
Parting such units always was not chosen: it costs [38% more exchanges](../grouping.md#costly-units-on-their-own), and gains nothing in a loop that has one quick cycle.

**Cost.** More groups for such loops. No result depends on the grouping.

**Test.** `test_so_does_one_of_cheap_units`. The tester's loop takes 3.6 steps a round trip.
