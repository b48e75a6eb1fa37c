# 5212: A constant without a unit fed a parameter that has one

**Found** by a tester of scenarios and results.

**How it showed.** `air_degC = 20` gave a parameter in K the value 20. Wired to an input in K, it was refused. This was left of bug 136.

**Cause.** The number was copied into `parameters`, where a plain one is in the model's unit.

**Fix.** A scenario names the parameters that follow a constant with no unit. One that has a unit other than 1 is refused.

**Cost.** A file whose plain constant was in the parameter's unit must now state that.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
