# 203: "others go on" excused more than a model's own start

**How it showed.** On made-up records, a cut of 1 s excused a standstill of 34 s thirteen minutes later, and a second computation that kept beginning again passed for progress.
Found by a tester (a model) who reviewed the rule.

**Cause.** An excuse that the rule never saw used was kept for ever, and any change of `computed_step` or `repeated_step` counted.

**Fix.** An excuse lapses once the run has saved again, and only a new highest step counts.

**Cost.** None.

**Tests.** The last two in `tests/promises/test_checker_progress.py`.
