# 444: Remarks and labels were refused, and comments became runs

**How it showed.** Under headings with units, `# 30-mph cruise`, `# converted from mph` and `# Phase 2 (min. load)` were refused. So was
`F-EDU` under `drive unit`. One case that was commented out turned every comment into a run. Found by a tester (a model) of sheets and
recordings.

**Cause.** The fix of 385 took each unit in a remark for a change, each cell under `unit` for a unit, and any lone `# ` row for a case
beside one with values.

**Fix.** Those three forms of remark, and a letter that starts a designation, name no unit. A lone `# ` row is a case only if it is numbered
like others. Comments beside another `# ` row with values are refused.

**Cost.** In a sheet without comments, a `# ` row with values still runs as a case, as in 0.4.0.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
