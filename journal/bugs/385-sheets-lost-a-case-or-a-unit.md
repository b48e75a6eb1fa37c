# 385: Six ways in which a sheet or a sweep lost a case, a unit or its effect

**How it showed.** A baseline named `# 1` beside `# 2` was dropped. `Grad C` in a column of units, and a plain `40` among cells like `5 °C`,
ran as kelvin. A row `US part (mph)` under `speed [km/h]` was passed over. Files whose titles said km/h and mph went through one `factor`. A
sweep over a constant that nothing reads gave equal runs. Found by a tester (a model) of the readers.

**Cause.** The fix of 360 took any lone `# ` for a comment, and only known spellings for units. Nothing compared a cell with its neighbours,
a heading with later remarks, or one file's titles with another's. Nothing asked who reads a constant.

**Fix.** No row is a comment where a case with values is named like one. The other five are refused.

**Cost.** A column of cases that mixes plain numbers with another unit than its parameter's needs a unit in its heading, also for `stop`. A
plain 0 is spared, except as a temperature. A constant that is swept only for later checks must be named in `keep`. A grid's plain number is
still in its parameter's unit, whatever the others have.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
