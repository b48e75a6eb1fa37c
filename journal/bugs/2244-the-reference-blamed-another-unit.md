# 2244: `convoy reference` blamed a crash on a sound unit (fixed)

**How it showed.** `pump` crashed, and the error named `cabin`, which has a longer step and makes a thread as it is instantiated. Found by a tester of the clients, before any release had it.

**Cause and fix.** Those of [2240](2240-the-reference-called-a-sound-model-hung.md): cabin's progress file showed a call until its next step.

**Test.** `test_a_crash_is_not_laid_on_a_unit_whose_runner_was_ended_in_a_call`.
