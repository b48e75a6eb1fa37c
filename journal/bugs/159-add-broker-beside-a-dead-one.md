# 159: `fleet add-broker` waited in silence beside a dead broker

**How it showed.** With one of three brokers dead, the command printed nothing until its limit of 300 s, though the broker had been added.
Found by a tester (a model) of the running system.

**Cause.** It waited for the new broker's `/health`. A broker with an empty disk is `starting` until it has heard from every other one.

**Fix.** The command also ends once the cluster lists the new broker as `starting` beside one that is down, and says which that is.

**Cost.** None.

**Test.** `test_a_broker_is_added_beside_a_dead_one_and_it_is_said_what_it_waits_for` in `tests/fleet/test_fleet.py`.
