# 3551: `radps` and `deg/min` became 2π times too many hertz

**How it showed.** Found by a tester (a model) of recent fixes. A model defined `radps` with no radian. Wired with `convert = true` to an input in Hz, 60 arrived as 60.

**Cause.** The fix of 3462 knew the name `rad` only if no letter followed, and degrees only by their factor for a second.

**Fix.** A rate whose name begins with `rad`, `deg` or `°` counts an angle, so it does not convert to Hz.

**Cost.** A true frequency with such a name is refused too.

**Test.** By this bug's number, in `tests/scenario/resolve/test_turns.py`.
