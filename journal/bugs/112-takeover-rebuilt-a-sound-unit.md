# 112: a takeover rebuilt a sound unit

**How it showed.** Found by the directed tests of 0.4.0. One unit had run ahead into an error, and the master was killed. Another unit was rebuilt. By reading: so
were the units of a host that a returning broker missed while it heard one that its peers missed.

**Cause.** A block that reaches past a failure cannot be checked if its inputs are gone. The new master took them for gone while a distant
producer was still sending them again. And brokers compared counts of hosts.

**Fix.** Such a stage is rebuilt only once saving has reached that block and no copy is resending. Heartbeats name the hosts.

**Cost.** A host's name in each heartbeat between brokers.

**Test.** `tests/master/test_corners.py` and `test_tending.py`.
