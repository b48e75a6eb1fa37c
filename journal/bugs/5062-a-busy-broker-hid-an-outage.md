# 5062: A busy broker hid an outage from the check on open models (fixed)

**How it showed.** With 32 lockstep runs on a broker, an outage of 2 s tripped a watchdog of 1.8 s in both copies. Up to 17 runs finished with changed rows. Found by a tester of the core, before any release had it.

**Cause.** The master hears of a lent loop's rows only at a recall, which came every 1.5 s. It took such gaps for the run's own pace, and so missed the outage of [4400](4400-both-copies-waited-before-the-same-step.md).

**Fix.** A run with an open unit lends its loops for 0.2 s at most. Not lending them at all would put Python back into each step.

**Cost.** Up to 7 times as many recalls for such runs. A wait could still seem a loan shorter than it was, until [5420](5420-a-loan-shortened-a-wait.md).

**Test.** `test_a_busy_broker_sees_an_open_models_rows_often_enough_to_tell_an_outage`. The wrong rows themselves did not show in the simulator.
