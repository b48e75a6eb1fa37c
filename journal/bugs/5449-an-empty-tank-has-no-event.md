# 5449: A tank that drains to its declared limit has no event there (open)

**Found** while fixing 5355.

**How it shows.** A tank with `der(h) = -sqrt(h)` and `min = 0` runs empty, but its `when h <= 0` never fires.

**Cause.** A state that slows down to rest on its edge stays exactly there. Its indicator reaches 0 and never turns, so the solver enters no event.

**Fix.** None yet. To let the state leave would bring 5152 back.

**Test.** `test_a_tank_that_drains_is_seen_to_be_empty`, which is expected to fail.
