# 5880 to 5883: States were pushed past their limits

**Found** by the tester of the first fix of [5449](5449-an-empty-tank-has-no-event.md), which caused all four. No release had them.

| Bug | How it showed | Cause |
| --- | --- | --- |
| 5880 | A tank with `sqrt(abs(h))` ran away to -207. | It was pushed out for an unrelated event, and nothing put it back. |
| 5881 | `when h <= 0` fired 86,949 times. | It was pushed out though its slope there points inwards. |
| 5882 | An event at a dead stop was missed, if its indicator was 0 or 1. | Only -1 and 1 counted as jumps. |
| 5883 | A NaN or Discard beyond the edge failed the run. | There was no way back. |

**Fix.** The solver no longer guesses. It reads the indicators beyond the edge, and goes back unless one has turned and the state rests there. **Cost:** none more.

**Tests.** `test_a_tank_stays_on_its_limit_unless_it_can_rest_beyond`, `test_an_event_at_a_declared_limit_is_seen`.
