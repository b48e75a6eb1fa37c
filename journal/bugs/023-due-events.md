# 23: overdue FMI 3.0 time events were left behind

**How it showed.** A 20 ms sampler at a step of 100 ms had 10 of its 50 events, if it takes only equal steps or its first event is at 0.
Found by the directed tests of 0.4.0.

**Cause.** Event mode was entered once after a step, whatever time the model named next. A time in the past never cuts a step, so it stayed behind.

**Fix.** Whenever events are settled, at the start and after a change of input too, event mode is entered again while the next time is due.
The checker's loop does the same. Doing so for any due time would fail a model that never withdraws a past one, which ran before. So the time must have changed.

**Cost.** Such models' rows change, row 0 included, so a run of theirs that is under way cannot be replayed.

**Test.** `tests/fmi/run/test_events.py`.
