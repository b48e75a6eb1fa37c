# 5441: An input passes its limit while its signal is beyond another input's (fixed)

**Found** by the tester of the fixes to bands.

**How it shows.** A coupled signal rests on 0.9, and feeds two inputs of one unit, whose `max` are 0.9 and 0.5. The first gets up to 0.90059, in 625 of 3,000 steps.

**Cause.** They share a cell, which keeps only the intersection of their limits. Beyond that, anything in the band is allowed.

**Fix.** A cell whose inputs have two different limits on one side is exact.

**Cost.** Its loop takes fewer steps a round trip, and its rows change within their bands. Equal limits, or a `min` beside a `max`, keep their band.

**Test.** `test_an_input_keeps_its_declared_limit_while_its_signal_is_beyond_anothers`.
