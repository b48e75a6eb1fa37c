# 113: a host that died late cost more steps than a restart from zero

**How it showed.** A host died at step 19,000 of 24,000, and its unit was restored from a snapshot. The run then took more than 24,000 further steps.
Found by the directed tests of 0.4.0.

**Cause.** A snapshot must be confirmed by a copy from step 0, and that began only after the death.

**Fix.** A costly group has a [second copy](../computing-twice.md) that trails it from the start. It confirms the snapshot at once, and takes over. The restored copy then
checks it in turn. Without snapshots the run still saves on at once, but its end waits for a new second copy.

**Since 0.6.0** contained models recover from [images](../runner.md), their second copies too: `test_no_copy_begins_at_step_0_again`.

Groups of 1.2 to 10 s now [get an early copy too](../comparing-before-saving.md).

**Why waiting is the only safe thing** where none has come as far: only a copy from step 0 can show that an impure snapshot's rows are right, and a saved row is never taken back.

**What remains,** for open models. A whole replay is still needed where a model's seats are limited or its hosts are over half full, where it uses files and lacks `exact_state`, where one host had both copies, and when it is
the second copy's host that dies. A replacement from the first copy's snapshot would not be an independent computation.

**Cost.** A second instance's memory for the whole run.

**Tests.** `test_a_late_death_costs_the_run_no_wait_for_a_replay_from_step_0` in `tests/master/test_repeats.py`, and on a fleet `tests/promises/test_computed_twice.py`.
`test_no_late_death_costs_a_replay_from_step_0` shows what remains, and is expected to fail.
