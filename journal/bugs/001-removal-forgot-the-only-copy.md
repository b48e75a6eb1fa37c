# 1. `broker remove` forgot a broker that held the only copies

**How it showed.** Found by the directed tests of 0.4.0. Three brokers with full disks were removed, and were out of reach for 5 s: all 20 finished runs stalled
for good. With one replica, a broker that restarted as it was removed took 10 of 20 runs with it, and could be neither added again nor written off.

**Cause.** The directory's master took a leaving broker's silence for "nothing left to move". The brokers that stayed spoke only for the logs that they held.

**Fix.** The master asks every broker that stays about every log in the directory (`broker/census.py`). It forgets the leaver once each log has only
staying members, most of which hold it (`broker/departures.py`). The entry says how many batches were counted, and is void if there are more; a batch
that was stored on the leaver and is committed later is placed again.

**Cost.** A removal waits while any staying broker is down, and `broker list` says why. A dead broker with the only copies needs an override. The time of a census was not measured.

**Test.** The first three in `tests/broker/upkeep/test_membership.py`. `tests/sim/operations` fails with the old rule planted.
