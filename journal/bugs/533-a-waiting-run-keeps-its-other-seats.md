# 533. A run that waits for `host_seats` keeps its other models' seats from later runs (open)

**How it shows.** A run needs two models with limits, and waits for the first one's `host_seats`. A later run that needs only the second stays `queued`, though that seat is unused. Found by a tester (a model) of the core.

**Cause.** While a group waits for its host's seats, `Reserving.tick` gives up only the places that need none.

**Open.** No fix was tried. Giving up the others too needs a count of missed turns, as `SeatQueue` has, or the run could be kept out for ever.

**Test.** `test_a_run_that_waits_for_one_hosts_seat_leaves_its_other_models_seats_to_later_runs` in `tests/master/test_seats.py` is expected to fail.
