# 5355: An event at a declared limit was missed

**Found** by the tester of the solver's fixes. 0.7.0 is right: the fix of 5152 caused it.

**How it showed.** A battery's charge has `max = 1`, and stops rising there. Its `when soc >= 1` never fired, and the run finished with wrong rows.

**Cause.** `point_confine` put the state exactly on its limit, and `evaluate_end` let it leave only if its slope there pointed outwards. The indicator stayed at 0.

**Fix.** In a model with indicators, a state also leaves if its slope just inside the edge does not fade towards it. Two points inside tell that.
To try the unconfined end for an indicator that turns would have brought 5152 back for every model with events.
A state that slows down to rest on its edge, as a tank with `sqrt(h)` does, was left there. That was 5449.

**Cost.** Two evaluations in a substep that ends on an edge.

**Test.** `test_an_event_at_a_declared_limit_is_seen` and `test_a_state_that_comes_to_rest_at_its_limit_stays_within_it`, in `tests/fmi/run/test_solver_at_limits.py`.
