# 5213: A batch's table misstated the times of events

**Found** by a tester of scenarios and results.

**How it showed.** A swept `events.dip.at` was text, and null for a case that kept the vehicle's. Variants that differed in it, or in `solver`, had no column. A report's Parquet file had no unit for a parameter or a constant.

**Cause.** A plan did not know its events' names, so the sweep stored their values as labels.

**Fix.** It has the names, and a run's settings include named events and the use of Convoy's solver. The Parquet report has parameters' units in its metadata.

**What is left.** CSV reports and a batch's table name a setting as its sweep does, without its unit.

**Cost.** None.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number, and `test_a_parquet_report_has_its_parameters_units`.
