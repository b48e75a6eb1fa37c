# 5440: An input with an `add` event passes its declared limit (open)

**Found** by the tester of the fixes to bands.

**How it shows.** A coupled signal rests on 0.6, and an event adds 0.3. The input has `max = 0.9`, and gets up to 0.90031 in 940 of 3,000 steps, with no note. The same 0.3 as the wire's `offset` is sound.

**Cause.** `_allowed` knows a wire's factor and offset, but no events. The checker misses it, as it drops the rule for an input that has any event.

**Fix.** None yet. Such an input could be exact.

**Test.** `test_an_input_with_an_added_event_keeps_its_declared_limit`, which is expected to fail.
