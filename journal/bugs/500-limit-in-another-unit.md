# 500: A value at its limit was outside it, if one was written in °C

**How it showed.** On a model in K, a parameter of `"-20 degC"` tripped a stop at `min = 253.15` in row 0. A signal held at 253.15 broke
`max = "-20 degC"`, and `"-40 degC"` was refused as below 233.15 K. Found by a tester (a model) of the clients.

**Cause.** In doubles, -20 + 273.15 is 253.14999999999998.

**Fix.** A Float64 signal is inside a limit that was written in another unit if it is within 4 units of the limit's last place, or for a temperature that of 273.15 if
this is larger. That holds for checks, stops and crossings. Reports still give the limit itself. A converted parameter that is so near its range
gets the range's end.

**Cost.** A true excess of under 1e-15 of the limit, or of 3e-13 K, passes. Limits in the signal's own unit, differences (`minus`), and the stops of reruns
of earlier releases stay exact.

**Taken back.** At first every signal with a unit had that slack, since a model may echo a converted parameter. But then 0.1 + 0.2 V passed `max = 0.3`, and checks
are promised to be exact. So `"-20 degC"` as a parameter still trips `min = 253.15`: the row does hold the lower number. Written as `"-20 degC"` too, the limit holds.

**Rejected.** Rounding converted values to their decimals would change the bits of old scenarios, and would not reach values that a host converts.

**Test.** `tests/judge/test_converted_limits.py`.
