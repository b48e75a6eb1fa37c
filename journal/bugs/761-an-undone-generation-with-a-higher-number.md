# 761. An undone generation can have the higher number (no longer a loss)

**How it showed.** Found by reasoning, and shown on a simulated cluster. Two losses are accepted. Whole machines are then restored to before both, and that loss is accepted with no receipt from the time between.
A store from that time now outranked the present ones. With an emptied broker it made a majority, the sound stores were set aside, and an override would have kept the undone history.

**Cause.** Numbers decided between parted histories, and nothing that knew the undone number was there to be asked.

**Fix.** [Numbers no longer decide](../generations.md#parted-histories). The fix also closed a wrong answer that nobody had noted: hosts vouched for brokers that were all restored to the undone time, as their higher number excused every receipt.

**Left.** A stall until the operator has chosen, if neither side serves or both have run on.

**Why it must wait.** In the open test, b1 has run on in the present history, and the hosts' receipts are of that. b3 was rebooted on an undone store, and b2 was emptied and copied it. It is tempting to let b1 win.
But take the same two histories in the other order. b1's came first, and the hosts have been cut off since. b3's is the present one, and has granted a change. Then b1's machine is restored with its memory, b3 is merely rebooted, and b2 is emptied.
Stores, witnesses and receipts look alike, each case has one restored and one emptied broker, and this time b1 is wrong. Only a clock could order the histories, and restored machines have the worst ones.

**Tried.** We let a store yield to any broker that was found current, even one that does not serve. b2 and b3 set their stores aside, and the runs stalled all the same:
two of three copies are then empty and the third may lag, which is a loss that only an operator may accept. So even a rule that always chose rightly would not end the wait.

**Tests.** Those that use `with_an_undone_time_of_a_higher_number` in `tests/broker/restore/test_generations.py`, and for the other order, `test_a_broker_that_is_restored_with_its_memory_outvotes_no_rebooted_one`.
