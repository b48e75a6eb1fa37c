# 110: runs waited for seats that were free

Found by the directed tests of 0.4.0, in three forms.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Runs stayed queued after `seats` was lifted. | Their claims stayed in the ledger, under the old quota. | A change of policy drops claims that need no seat. |
| A run that waited for one supplier's seats held up runs that needed only another's. | Each supplier's queue was served alone, and the run kept its other places. | One queue serves all suppliers (`placement/seat_queue.py`), and gives a run all its seats or none. A run that lacks seats gives up its places that need none. |
| A later run took the seat of a unit that had run ahead and lost its host. The earlier run then stalled until that one ended. | A group with all its rows was not rebuilt, though a new master and the second computation need it. | A group with seats is rebuilt until its run's rows are saved. A restarted host's seats are kept for that for 3 s. |

Holding nothing at all would let two streams of runs, each on one supplier, starve a run that needs both. So a run holds all its models' queues once it has missed its turn
twice. Brokers count those misses apart, and may differ for a moment; hosts keep the limits whatever brokers say.

Having the master withdraw and renew its claims was the other way. Each free seat would have sent every waiting run from one supplier's queue to the other's.

**Cost.** A run that has waited for seats starts a round trip and a tick later. A draining host keeps a unit with seats until its run's rows are saved, if there is no
second seat to move it to. `host_seats` was left out, which is bug 420.

**Test.** `tests/master/test_seats.py`.
