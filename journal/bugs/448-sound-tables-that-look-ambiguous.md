# 448: Two kinds of sound table are refused

**How it showed.** A plain `time` of 1,800 s beside a simulator's wall clock of 2 s may be in ms. A sweep with one `factor` over speed files
is refused if their titles say `Ambient in °C` and `Ambient in °F`. Release 0.4.0 ran both. Found by a tester (a model) of sheets and
recordings.

**Cause.** The fixes of 384 and 385. The first table looks just like a log in ms. In the second, a factor may turn any quantity into the
input's, so no title's unit can be ruled out.

**Open in 0.5.0.** Neither guard can be narrowed without letting a wrong input through. The first table is, byte for byte, also a log of 1.8 s in ms
beside its stamps, and a heading such as `wall_time` is as usual in that. In the second, passing over the units of other quantities than the
input's would pass over `rpm` and `rad/s` before a wheel's radius, or `%` before a torque. A unit in the column's heading ends both refusals.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.

**Narrowed in 0.6.0,** by [stated inputs](../stated-inputs.md). Titles no longer matter to a factor. A plain `time` beside a clock that disagrees stays refused until it has `time_unit`, by rule: the file is ambiguous.
The test is now in `tests/scenario/read/tables/test_column_units.py`.

**Closed.** A `wall_time` or `cpu_time` has a pace of its own. It casts doubt on a plain `time` only if, within a factor of two, that pace is another unit's, as in 384. Then the file is ambiguous, and needs `time_unit`.
