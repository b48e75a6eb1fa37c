# Stalled runs kept a broker's memory from all others

**How it showed.** Found by a tester (a model) of the limits. Six runs of 772 MB by estimate were under way on three brokers when
their supplier's only host died. A run that needed only another supplier stayed `queued` for as long as the first was out.

**Cause.** The fix of [95](095-no-budget-for-memory.md) took room only from runs that had not begun, and only for another batch.

**Fix.** A run that lacks a host and has saved nothing for 8 s is idle too (`Run.is_idle`). It is set aside as at a change of
master: its copies stay on their hosts. It then *rests*, or it would take its room straight back.

- If no broker hears one of its suppliers, it gives way to any run that asks, of its own batch too, and rests until one returns.
  New runs that need that supplier rest without being built, so runs under way are first when it does.
- With any other stall it gives way to a batch that has less, and tries again after 15 s.

**Cost.** Only on a broker where runs wait for memory. A resting run is rebuilt from its log, and repeats its unsaved steps. If
others have filled the room meanwhile, it may wait for one of them to end. Its status lacks its hosts and recoveries while it rests.

**Test.** `tests/broker/runs/test_memory_budget.py`: `test_runs_that_a_supplier_has_stalled_keep_no_other_out_and_go_first_on_its_return`,
`test_stalled_runs_that_have_left_their_room_can_be_cancelled` and `test_runs_that_no_host_will_take_back_keep_no_other_batch_out`.

**Tried.** On paper: putting an ousted run straight back into the queue. As it is under way it goes first, and is rebuilt for ever.
