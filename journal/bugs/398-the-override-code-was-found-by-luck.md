# 398. On a broker's machine, the override found its code only by luck

**How it showed.** Found by a tester (a model) of the guards. `override --accept-loss` was refused there in 3 of 6 tries, for want of a code.

**Cause.** The client looked only in the folder of the broker that gave the ticket.

**Fix.** Heartbeats name each broker's folder, and the client takes the first code that it can read.

**Cost.** A path in each heartbeat.

**Test.** `test_an_operator_is_told_where_every_broker_keeps_its_code` in `tests/broker/restore/test_timelines.py`.
