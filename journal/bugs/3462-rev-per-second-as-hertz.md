# 3462: `rev/s` and `krpm` became 2 pi times too many hertz

**How it showed.** A tester of the fixes defined `rev/s` as 6.283 per second, with no radian: 60 arrived as 377 Hz. That exporter's `1/min` was refused towards its `rev/s` and `rad/sec`.

**Cause.** The fix of 3343 put the radian back only for the factor of `rpm`.

**Fix.** A rate with an unknown name gets it back if its factor is 2 pi times a power of ten per second, minute or hour, which covers degrees per second, or if it is named after the radian. A list of names would miss other spellings.

**Cost.** A connection from such a unit to a `1/s` that means `rad/s` is refused, as it is from `rpm`.

**Test.** `tests/scenario/resolve/test_turns.py`.
