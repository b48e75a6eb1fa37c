# A run waited for memory on its heir, while another broker had room

**How it showed.** Found by a tester (a model) of the limits. Three brokers led two runs of 772 MB each. When both of a dead
broker's runs fell to one heir, the second was `stalled` until the broker returned.

**Cause.** Elections and hand-overs knew nothing of the budget of [95](095-no-budget-for-memory.md).

**Fix.** A heartbeat says how much memory its broker has to spare. A run under way that waits for room is handed to a broker that
has enough (`Balancer._give_up_crowded_out`). Evening out gives no run to a broker that lacks the room for it.

**Cost.** Such a run changes master twice. Where no survivor has room, it still waits for another run's end, and says so.

**Test.** `tests/broker/runs/test_memory_budget.py::test_a_run_under_way_goes_from_a_full_heir_to_one_with_room`.
`test_every_run_under_way_gets_on_though_no_surviving_broker_has_room_for_it` shows that wait, and is expected to fail.
