# 5242: Another signal changes a limit's unit

**Found** by a tester of a scenario's layers.

**How it showed.** `--set` gave a check an output in kW, and 2 kW passed a plain limit written for W. A factor outlived its removed source, and a sound change of both model and source was refused.

**Cause.** A check's former output is never looked up, and a factor's only in today's model.

**Open.** The base's models must be looked up, as for [5357](5357-a-plain-limit-changes-its-unit.md).

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
