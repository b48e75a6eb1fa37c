# 2903: `last` could stand for one of `tune`'s pilots

**How it showed.** A lead from a tester of the answers, which the test below confirmed. While `tune` ran, or after it was killed, `report last` answered for a pilot.

**Cause.** Pilots are ordinary batches of the same submitter.

**Fix.** Their keys begin with `convoy-pilot:`, and `last` passes over such batches.

**Cost.** None to messages or formats. A user's own key with that beginning has the same effect.

**Test.** `test_last_is_never_a_pilot` in `tests/client/api/test_commands_on_nights.py`.
