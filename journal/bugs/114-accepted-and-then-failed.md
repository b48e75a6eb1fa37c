# 114: three scenarios were accepted, and then failed

**How it showed.** Found by the directed tests of 0.4.0.

| Scenario | Cause | Fix |
| --- | --- | --- |
| A String parameter of `km/h` | Only the host applied `paths` and `binaries`. | An offer marks the variables that they guard, and `check` and `submit` refuse. The host still checks. |
| An FMI 2.0 step that answers Pending | It counted as Fatal. | `fmi2GetStatus` is polled, within the hang timeout. |
| A model that misses its stop time only in step 1 | The search ended at row 0. | Step 1 is part of every attempt. If a stop time does not help it, the run starts as before, and fails after row 0. |

At first the cluster took that step only for a model whose probe had failed in it, to save two round trips. That missed a model which needs the stop time only
with a scenario's parameters. Now every opening takes it, and the master keeps the row, so the step is not made or sent twice.

**Tried.** Fetching the row again with an `Attach`, as before, cost every run a round trip, and a loop with a delay of ten steps fell under 97% of its ideal pace.

**Cost.** Row 0 is saved one step later. A run that fails in step 1 starts its models once more, and a hang there takes one more timeout.

**Test.** `tests/master/test_opening_fleet.py` and `tests/fmi/run/test_initialising.py`.
