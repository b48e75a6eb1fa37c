# 2942: Refused runs starved sound ones of another supplier's seat

Found by a tester of the fix of [2340](2340-a-short-closing-fails-waiting-runs.md), which brought it.

**How it showed.** A batch of 100 used one supplier's only seat, and another's closed model. Five newer runs that needed just the seat stayed queued for 350 s, while nothing ran.

**Cause.** Every refused run asked again after 10 s. To ask, it took the seat, by its older rank, for about 0.3 s. So 35 such runs kept the seat for good.

**Fix.** On each broker, one of the runs that a supplier has refused asks every 10 s. The others ask when there is a new offer, when one that shares their count is accepted, or when their five minutes are up.
So a run still fails only on a fresh refusal of its own.

**Not built.** Asking the refusing supplier first, with no seats. That would break the rule that a run [owns its seats](../seats.md) before it asks for any place.

**Cost.** Each run still takes the seat once at first, once for each new offer, and once to fail. Turns are not shared fairly between batches. So if a host relents with no new offer,
and goes on refusing another batch, the runs that it would now take may wait out their five minutes before they ask.

**Test.** `test_refused_runs_leave_another_suppliers_seat_to_sound_ones` in `tests/master/test_refused_runs.py`.
