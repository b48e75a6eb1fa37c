# 5235: One factor still served two units

**Found** by a tester of a scenario's layers.

**How it showed.** `factor = 1000`, from kW to W, served a case that went from W to kW. It also stayed when `--set` named an output in W as the source.

**Cause.** Any change of both ends was accepted, and only tables and constants were followed as sources.

**Fix.** Both ends must change alike. A scenario names the source for which an inherited factor was written, and the broker compares the two units.

**Cost.** None.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
