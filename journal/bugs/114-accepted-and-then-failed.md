# 114: three scenarios were accepted, and then failed

**How it showed.** Found by the directed tests of 0.4.0.

| Scenario | Cause | Fix |
| --- | --- | --- |
| A String parameter of `km/h` | Only the host applied `paths` and `binaries`. | An offer marks the variables that they guard, and `check` and `submit` refuse. The host still checks. |
| An FMI 2.0 step that answers Pending | It counted as Fatal. | `fmi2GetStatus` is polled, within the hang timeout. |
| A model that misses its stop time only in step 1 | The search ended at row 0. | Step 1 is part of an attempt. If a stop time does not help it, the run starts as before, and fails after row 0. |

**Cost.** Step 1 would cost every opening two round trips, so the cluster takes it there only for a model whose probe failed in that step.

**What remains.** A model that misses the stop time in step 1 only with a scenario's parameters fails on the cluster, and runs in `convoy reference`.

**Test.** `tests/master/test_opening_fleet.py`, which also has what remains as expected to fail, and `tests/fmi/test_initialising.py`.
