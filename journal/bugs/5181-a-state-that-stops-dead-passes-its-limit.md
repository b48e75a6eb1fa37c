# 5181: A state that comes to rest passes its declared limit (open for indicators that only jump)

**Found** by the second tester of the solver's fixes. 0.7.0 fails too. The fix of 5152 had cured it, and that of 5355 brought it back.

**How it showed.** A tank that its model stops at `min = 0` failed its run on `sqrt(h)`, if the model had any state event, even an unrelated one.

**Cause.** `evaluate_end` let such a state leave whenever the model had indicators, whether or not one would turn there.

**Fix.** It leaves only if an indicator turns there (see 5449). That cures models whose indicators are smooth, unless reading those fails beyond a dead stop too.

**What is left.** OpenModelica's are -1 or 1, and FMI 2.0 does not say what they depend on. Two exports that differ only beyond the edge, one with an event there and one with an Error, give the same answers to every call inside it. No call is allowed after an Error.
Such an indicator may also lag, so that it shows nothing until all variables are read. So a solver either misses the event in silence or fails the other model. Convoy fails, as CVode does.

**Test.** `test_a_state_that_comes_to_rest_at_its_limit_stays_within_it`, which is expected to fail for a dead stop beside an indicator that jumps. It replaces two tests, and has all their cases.
