# 2423: With scouts, brokers get gains and time constants (open)

**How it shows.** For `y += 0.5 * (4 * u - y)`, the model in a scout's answer has the decay 0.5, and the exact step response. Found by a review of the documents of 7361b0ec (K45).

**Cause.** The master solves a loop with those models, so `Scouted.models` carries them. Besides, a scout can see an earlier run's last rows, which no real unit read ([1321](1321-a-scout-saw-more-of-an-earlier-run.md)). That was not tried.

**No fix was tried.** Brokers have every input and output anyway, and could fit much the same. A supplier can turn scouts off.

**Test, expected to fail.** `test_a_scouts_answer_does_not_state_its_models_gain_and_time_constant`.
