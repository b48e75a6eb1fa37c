# 5449: A tank that drains to its declared limit had no event there (open for two kinds of model)

**Found** while fixing 5355.

**How it showed.** A tank with `der(h) = -sqrt(max(h, 0))` and `min = 0` ran empty, but its `when h <= 0` never fired. An OpenModelica export showed it too, where FMPy's CVode fires.

**Cause.** A state that slowed down to rest on its edge stayed exactly there. Its indicator reached 0 and never turned, so the solver entered no event.

**Fix.** A state that was put on its edge, and truly arrives there, is tried half the tolerance beyond. It stays there only if an indicator has turned, and its slope is zero. Otherwise it goes back.
It arrives if its slope fades more slowly than its distance: two points inside tell that, as they told a dead stop before. The method's own overshoot would not do, as that can be 1e-11, which an indicator with hysteresis misses.

**Other ways.** An event at the edge itself does nothing for OpenModelica, whose relation is false at exactly 0. Our first fix guessed from inside whether an indicator may turn, and never went back. That caused [four bugs](5880-states-were-pushed-past-their-limits.md).

**What is left.** A model that would swing or run away beyond the edge still has no event there, such as one with `sign(h) * sqrt(abs(h))`. Nor has one whose indicator lags. Both are listed under this number.

**Cost.** An OpenModelica tank with a bare `sqrt(h)` and any state event now fails its run when it is empty, with the model's message, as it does in 0.7.0 and with CVode. Seen from inside its range it is the same as the guarded tank, so one of the two must lose, and a failure is better than wrong rows. That is part of 5181.
Up to five evaluations in a substep that ends on an edge. The solver is version 3.

**Test.** `test_a_tank_that_drains_is_seen_to_be_empty`, in `tests/fmi/run/test_solver_at_limits.py`.
