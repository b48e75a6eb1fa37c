# 2747: Sound held logs were refused, a line at a time

**How it showed.** A 10 Hz log with 43 of 2,001 stamps a microsecond late was refused, with the advice to add a row. So was a late time between empty cells. A prompt "Min 0, max 120" on another column refused a plain `time`. Found by a tester (a model) of the fixes of 2491 and 2429.

**Cause.** The reader refused without knowing the run's step, and took two empty cells for different values. Every prompt counted, wherever it stood.

**Fix.** The refusal of [2741](2741-two-readings-of-the-same-times.md) replaces that one. A log is not doubted if most times are exact, and one among them misses as no single could.
A prompt on another column counts only if it speaks of time. A validation's error text now counts as its prompt does.

**Cost.** A short log with such stamps can have the bytes of singles, and then needs `round_times = 0`.

**Test.** Under `tests/scenario/read/tables`, by this bug's number.
