# 2423: With scouts, brokers get gains and time constants (one part fixed; the other cannot be)

Both were found by a review of the documents of 7361b0ec (K45).

## A scout could see an earlier run's last rows (fixed)

**Cause.** Every saved row of the earlier run became a guess. A real unit never reads the last, nor as many as its delay or period ([1321](1321-a-scout-saw-more-of-an-earlier-run.md)).

**Fix.** A row is a guess only once a later saved row shows that every input of the loop has read up to it. That holds for a cancelled or failed run too, whose plan does not say where it ended.

**Cost.** Those last rows are guessed as on a first night, and the master reads ahead by the loop's longest delay.

**Test.** `test_no_guess_is_a_row_that_the_earlier_runs_units_never_read`.

## Brokers get each unit's linear model

**How it shows.** For `y += 0.5 * (4 * u - y)`, the model in a scout's answer has the decay 0.5, and the exact step response.

**Why no fix is possible.** A scout is a copy that answers inputs of the master's choice. Two guesses that differ in one step give the response to that step, and so the gains and time constants.
The master must see those answers, as it proves rows by them. Taking `Scouted.models` out would cost round trips, and hide nothing. Noise or encryption would leave it nothing to prove a row with.
Only a model without scouts keeps them back, and that is the default.

**Test, expected to fail.** `test_a_scouts_answer_does_not_state_its_models_gain_and_time_constant`.
