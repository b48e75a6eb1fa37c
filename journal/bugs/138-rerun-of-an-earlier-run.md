# 138: a plain rerun of an earlier release's run differed from it

**How it showed.** After an upgrade, a run that had stopped at row 5 by `max = 0.8` on a Float32 stopped at row 8 in its
rerun. Another compared as `different`, as its kept column `limit_degC` had gained a unit. Found by a tester (a model)
of the clients.

**Cause.** The fixes of [35](035-float32-equal-to-limit.md) and [29](029-unit-in-column-name.md) applied to plans of
edition 0 too.

**Fix.** In edition 0 a stop's limit is not rounded, and a column's name gives a kept column no unit.

**Cost.** Such a rerun repeats the early stop. Its file, submitted again, has today's rules, and may then compare as
`different` for the same two reasons.

**Test.** `test_a_rerun_of_an_earlier_releases_run_stops_where_that_did` in `tests/judge/test_float32.py`, and
`test_a_rerun_of_an_earlier_releases_run_keeps_its_columns_as_they_were` in `tests/scenario/read/tables/test_column_units.py`.
