# 5224: A variant's other model may have another unit behind the base's factor

**Found** by reading the fix of [5204](5204-a-unit-changes-behind-a-factor.md).

**How it showed.** The base takes a model's km/h through `factor = 0.25`. A variant names a model that gives m/s. Submitted without its base, it is accepted.

**Cause.** Only a broker knows a model's units, and it is not told which model the factor was written for.

**Fix.** For each plain number that a layer inherits, the reader notes the model and signal that it met where it was written, if they are others now (`Former`). The resolver looks both up, and refuses a change of unit. That is one rule for factors, limits, parameters and events, in variants, sweeps and `--set`. A key that is written with a sweep of models is meant for those.

| If the former model is not on offer | Verdict |
| --- | --- |
| Take everything | The usual reason for a variant is that a model was replaced, so the false pass would stay. |
| Refuse everything | Nearly every file has plain parameters, so no such variant would run. |
| **Refuse limits and factors, and take the rest** | Chosen. They are few, and stating a unit settles them for good. The rest then gave wrong inputs ([5607](5607-a-parameter-for-a-model-that-is-gone.md)), and is now refused too. |

A customer's own FMU is on offer only if the batch runs it. For a build that is gone, the model's current one stood in, until [5894](5894-a-gone-pin-takes-the-new-builds-units.md).

**Cost.** Those refusals. The broker decodes the former model's interface too.

**Tests.** `tests/scenario/read/test_inherited_in_doubt.py`.
