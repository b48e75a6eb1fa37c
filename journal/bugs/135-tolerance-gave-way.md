# 135: a tolerance that could not be converted gave way to a looser one

**How it showed.** With `--abs-tol 1 --abs-tol 'pack.T_*=0.1 K'`, a temperature in a `degC` with no declared offset
moved by 0.9 and was `within tolerance`. The fix of [47](047-base-unit-contradicts-name.md) caused it. Found by a tester
(a model) of the clients.

**Cause.** Every refusal of a conversion was taken to mean that the signal measures something else.

**Fix.** A distance is converted as a difference, so offsets do not matter. If the conversion still fails, the signal
may be of that quantity, and an earlier tolerance would count instead, the comparison is refused.

**Cost.** None measured. A tolerance for all signals still passes over a unit that nobody defines, such as `cells`.

**Test.** `test_a_tolerance_for_a_signal_holds_or_is_refused` in `tests/client/compare/test_tolerances.py`.
