# 2058: Runs stay queued beside an idle host

Found by a review of 7361b0ec with directed tests. It has two causes.

## Costly steps: fixed

**How it showed.** Three runs of a model with a step of 200 ms went one at a time, on a host of 16 cores.

**Cause.** A place was sized for 100 steps a second, here 20 cores, though a group takes one step at a time.

**Fix.** A place takes at most one core.

**Cost.** Costly models that use several threads each can now crowd a host, as cheaper ones could. For its first 10 s, a new copy's load is estimated from a step of at most 10 ms, unless more is measured.

**Test.** `test_a_run_with_costly_steps_takes_the_place_of_one_core` in `tests/broker/admission/test_admission.py`.

## A queue for seats: fixed

**How it showed.** One large batch queued for a model's two seats. A second used only another model of that supplier, and its waiting runs went a few at a time.

**Cause.** `Tally.asking` and `Shares.deal` counted by supplier, whether a run lacked a place or one model's seat.

**Fix.** They count by *need*: a supplier's places, or one model's seats. A run that needs several models' seats counts against those that are short.
Merely leaving out the runs that ask for seats would not do: the batch that is behind in its share of those seats would lose its turn at admission.

**Cost.** None was measured.

**Test.** `test_a_queue_for_one_models_seats_holds_up_no_batch_of_another_model`.
