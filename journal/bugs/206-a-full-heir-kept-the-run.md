# A run waited for memory on its heir, while another broker had room

**How it showed.** Found by a tester (a model) of the limits. Three brokers led two runs of 772 MB each. When both of a dead
broker's runs fell to one heir, the second was `stalled` until the broker returned.

**Cause.** Elections and hand-overs knew nothing of the budget of [95](095-no-budget-for-memory.md).

**Fix.** A heartbeat says how much memory its broker has to spare. A run under way that waits for room is handed to a broker that
has enough (`Balancer._give_up_crowded_out`). Evening out gives no run to a broker that lacks the room for it.

**Cost.** Such a run changes master twice. Where no survivor has room, it still waits for another run's end, and says so.

**Test.** `tests/broker/runs/test_memory_budget.py::test_a_run_under_way_goes_from_a_full_heir_to_one_with_room`.
`test_every_run_under_way_gets_on_though_no_surviving_broker_has_room_for_it` shows that wait, and is expected to fail.

## Taking turns was tried

Every 4 s, a run that waited took the room of the one that had held its own longest. That passes the test. On the fake clock, with nine runs of 1,500 steps and room for eight after the death, once each:

| | Ends, in seconds after the death | Mean | Runs of sound brokers that showed `stalled` |
| --- | --- | --- | --- |
| Waiting | eight at 88 to 89, one at 177 | 98 | 0 of 6 |
| Turns | four at 89 to 90, five at 105 to 110 | 99 | 3 of 6 |

It was not kept. It spreads the stall to runs that no fault touched, and gains nothing on average, even where loading a run takes no time.
Each turn is a takeover, for which a broker [holds other runs' steps](../takeover.md). With a long line, every run would also be without a master for over 50 s, after which hosts end its copies if others want their seats.
Turns among the dead broker's runs alone have that fault too, and do nothing for one large run. Going over the budget risks the survivor's life, and with it the majority.

So the run waits. That wait could last for a whole batch of smaller runs, which was [bug 2701](2701-small-runs-keep-a-large-one-out.md).
