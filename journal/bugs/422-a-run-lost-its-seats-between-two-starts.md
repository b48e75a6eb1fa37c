# 422. A run lost its seats between two attempts to start

**How it showed.** With no fault, a model with `seats` that needs the stop time ran beside one that takes 2 s to start. Of 30 runs of ten steps, 2 finished
in 170 s. The rest were `stalled`, with the false reason that their workers had been lost. Found by a tester (a model) of the core.

**Cause.** The trials of [bug 21](021-passing-trouble-changed-the-start.md) release a copy that fails, and reserve the next only once all groups have answered. The seat went to a queued run meanwhile.
Soon the whole batch was let in, and each run took a part of the seats that it needed.

**Fix.** Before it first releases such a copy, the master makes a reservation for that group which ranks before all queued runs, and is never started (`Roster.keep_seats`).
It lasts until the next copy has answered. The run's own trials are urgent, and so do not queue. Hosts and the count of seats needed no change.

A claim that outlives its copy was weighed. Each ledger would have had to count the larger of the two, and the master to move it from host to host.

**What failed.** At first it ranked with second copies, and lasted for the whole start. Another tester (a model) found three stalls. A start that waited for its model's new
probe kept the seat from that probe, for ever. And a start that waited for another supplier counted twice, and took the seat of a later run's second computation.
A start in trouble kept its seat from sound runs between its tries, so it now keeps none.

**Cost.** Until a trial first answers, as many seats again are kept from queued runs, if there are that many.

**Test.** `test_a_run_keeps_its_seats_between_two_attempts_to_start` in `tests/host/admission/test_seats_fleet.py`, and three of `test_seats_and_probes_fleet.py`.
