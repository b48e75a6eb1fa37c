# 3343: A speed in `1/min` became 2 pi times too many hertz

**How it showed.** A tester's lead, which the test below confirmed. A model defined `1/min` as 0.1047 per second, with no radian. Connected to an input in `Hz`, 60 became 6.28.

**Cause.** The missing radian was put back only for names that Convoy knows, such as `rpm`.

**Fix.** A unit per second with that factor and an unknown name is treated as `rpm` is. It converts to `rad/s`, and a connection to `Hz` is refused. With the factor 1/60 it stays a frequency.

**Cost.** A connection to a `1/s` that means `rad/s` is now refused too, as it is from `rpm`.

**Test.** `tests/scenario/resolve/test_turns.py`.
