# 5181: A state that stops dead passes its declared limit (open)

**Found** by the second tester of the solver's fixes. 0.7.0 fails too. The fix of 5152 had cured it, and that of 5355 brought it back.

**How it shows.** A tank that its model stops at `min = 0` fails its run on `sqrt(h)`, if the model has any state event, even an unrelated one.

**Cause.** `evaluate_end` lets such a state leave whenever the model has indicators, whether or not one would turn there.

**Fix.** None yet. The state could go back to its edge if no indicator has turned, before any variable is read.

**Test.** `test_a_state_that_stops_dead_at_its_limit_stays_within_it`, which is expected to fail with an indicator.
