# 5440: An input with an `add` event passes its declared limit (fixed)

**Found** by the tester of the fixes to bands.

**How it shows.** A coupled signal rests on 0.6, and an event adds 0.3. The input has `max = 0.9`, and gets up to 0.90031 in 940 of 3,000 steps, with no note. The same 0.3 as the wire's `offset` is sound.

**Cause.** `_allowed` knows a wire's factor and offset, but no events. The checker misses it, as it drops the rule for an input that has any event.

**Fix.** Its limits follow its events step by step. The checker now keeps its rule for inputs with events. At first such an input was exact for the whole run, which caused 5590 and 5591.

**Cost.** Such a scenario's rows can change within their bands.

**Test.** `test_an_input_with_an_added_event_keeps_its_declared_limit`.
