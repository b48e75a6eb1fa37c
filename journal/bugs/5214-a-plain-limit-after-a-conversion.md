# 5214: A plain limit on an expression was read in SI units

**Found** by a tester of the clients.

**How it showed.** A weighted mean of two charge levels in % passed `max = 90` at 98 %. A mean of two temperatures in degC passed `min = 0` at -15 degC.

**Cause.** When dimensions cancelled, the expression forgot that it had converted anything, though the factor of % remained. And only a bare temperature was known to have another zero.

**Fix.** Each part counts its power of units such as %, and how often it holds a temperature's offset. While either is not zero, a plain limit or comparison is refused.

**Cost.** None.

**Test.** In `tests/judge/test_expressions.py`, by this number.
