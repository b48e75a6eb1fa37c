# 3226: Runs under way with a closed model starved others of a seat

Found by a tester of the fix of [2942](2942-refused-runs-starved-sound-ones.md).

**How it showed.** Two runs that had begun used one supplier's only seat, and another's closed model. Sound runs that needed just the seat were still queued after 480 s, and the audit log had over 700 refusals.

**Cause.** Such a run forgot each refusal at once. It took the seat ahead of all priorities and kept it for 60 s, which covered the other's rest. A resumed run whose hosts were away stayed in line too, and did the same once.

**Fix.** Two exceptions for these runs are taken out. Like a new run, one that seeks places again remembers a refusal until it asks again, and neither owns nor awaits seats while no host would take it. It still never fails for that.

**Cost.** If a host relents with no new offer, the run asks after 10 s or more, not 0.5 s. A resumed run whose hosts are away just as it gets its seat must wait for the next free one.

**Left as it was.** A run whose request is answered with `Lost` keeps its seat for 60 s. If it gave that back at once, it would outrank new runs twice a second.

**Test.** `test_stalled_runs_under_way_do_not_pass_another_suppliers_seat_between_them`.
