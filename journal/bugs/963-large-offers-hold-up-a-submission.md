# 963. Large offers hold up the first submission

**How it showed.** `test_models_that_together_pass_the_limit_of_a_message_are_all_offered` submits just after a host has offered 45 models with 3.8 MB of start values each.
The batch was stored after 16 to 20 s on a quiet machine, and after 26 s on a busy one, where the client gave up at 20 s. Release 0.5.0 took 17 s on both.

**Cause.** The broker spends most of that time in `offers._is_sound`, which tests each start value in Python. Why it now takes longer was not traced; hosts may offer once more since closings are stored.

**Fix.** Testing each type once, as `for kind in set(map(type, starts))` with `issubclass`, gave 5.5 to 6.1 s.
