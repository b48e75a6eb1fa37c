# 2060: A call of an unlisted server after a run's stop fails the run (fixed)

**How it shows.** A stop ends a run at step 101. Its model calls an unlisted server only later, and the run fails "near or at step 2". Found by a review of 7361b0ec with directed tests.
A tester then saw that it needs no stop: a call in step 500 failed runs "near or at step 2", with only row 1 saved.

**Cause.** `Stepper._advance` asks for missed servers once a slice, lays one on the slice's first step, and drops all its rows.

**Fix.** The watcher notes the step of each address's first use. It reads that from the progress file, which a loop under Wine writes too. The rows before that step count, and the failure is that step's.
Of several units in a group, the earliest is named. A call from a model's thread or program may lie between steps, so the error still says "near or at".

**Cost.** One mapped page for each watched instance.

**Tests.** `test_a_call_of_an_unlisted_server_after_the_stop_does_not_count` and `test_a_run_fails_at_the_step_that_calls_an_unlisted_server`.
