# 533. A run that waited for `host_seats` kept its other models' seats from later runs

**How it showed.** A run needed two models with limits, and waited for the first one's `host_seats`. A later run that needed only the second stayed `queued`, though that seat was unused. Found by a tester (a model) of the core.

**Cause.** While a group waited for its host's seats, `Reserving.tick` gave up only the places that needed none.

**Fix.** It gives up every place but those for the models that it lacks. Once it has missed two turns, it keeps all that need seats, as `SeatQueue` does. Asking another host is no turn.

**Cost.** Later runs pass it. In the simulator, 60 runs that each need one of its two models were queued behind it. So many finished before it did, over 8 workloads:

| The other model's limit | Hosts with one seat | Before | Now | With no count of turns |
| --- | --- | --- | --- | --- |
| `seats` | 1 | 1 | 2 to 9 | 2 to 39 |
| `seats` | 2 | 2 to 4 | 6 to 14 | 9 to 49 |
| `host_seats` | 1 | 0 | 2 to 3 | 5 to 60 |
| `host_seats` | 2 | 0 | 3 to 5 | 3 to 28 |

**Left as it is.** A run that waits for cores keeps its other places, seats included, from later runs. That is the order by rank, which keeps a large run from starving.

**Tests.** `test_a_run_that_waits_for_one_hosts_seat_leaves_its_other_models_seats_to_later_runs` in `tests/master/test_seats.py`, and the next two.
