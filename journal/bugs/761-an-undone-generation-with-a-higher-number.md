# 761. An undone generation can have the higher number (no longer a loss)

**How it showed.** Found by reasoning, and shown on a simulated cluster. Two losses are accepted. Whole machines are then restored to before both, and that loss is accepted with no receipt from the time between.
A store from that time now outranked the present ones. With an emptied broker it made a majority, the sound stores were set aside, and an override would have kept the undone history.

**Cause.** Numbers decided between parted histories, and nothing that knew the undone number was there to be asked.

**Fix.** [Numbers no longer decide](../generations.md#parted-histories). The fix also closed a wrong answer that nobody had noted: hosts vouched for brokers that were all restored to the undone time, as their higher number excused every receipt.

**Left.** A stall until the operator has chosen, if neither side serves or both have run on.

**Tests.** Those that use `with_an_undone_time_of_a_higher_number` in `tests/broker/restore/test_generations.py`.
