# 1460: Scouts that prove little use up a share

**Fixed.** Two companies with scouts on one core saved a third of the steps that one did alone, or less.

**Cause.** Guesses took turns one at a time, and real steps waited behind them.

**Fix.** [A copy with a scout takes no turns](../fair-shares.md#copies-with-scouts-take-no-turns). The price is [1711](1711-units-with-scouts-are-not-slowed-by-shares.md).

**Test.** `test_a_copy_takes_no_turns_while_it_has_a_scout`, in `tests/host/admission/test_turns.py`.
