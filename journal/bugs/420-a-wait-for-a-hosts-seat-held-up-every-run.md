# 420. A run that waited for `host_seats` held up every later run

**How it showed.** With no fault, one run used a host's only seat, and a second waited for it. A run of another model then stayed `queued` on that
idle host until the first had ended. Neither had a note. Found by a tester (a model) of the core.

**Cause.** [Bug 110](110-runs-waited-for-free-seats.md) was fixed for the seats that brokers count. For its own seats, a host stopped serving its queue, as it does for cores.
The waiting run also kept its places on other suppliers' hosts.

**Fix.** A host passes over such a place, and counts its instances as taken, so that no later run gets those seats. It tells the master, which says so in
status, and gives up the run's places that need no seat.

**Cost.** Such a run starts a round trip and a tick later. It tries another host every 5 s, and may ask for its other places for a moment then.

**Test.** `test_runs_that_wait_for_a_seat_hold_up_no_run_of_another_model` in `tests/host/admission/test_seats_fleet.py`.
