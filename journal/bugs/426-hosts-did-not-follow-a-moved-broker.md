# 426. Hosts did not follow a broker that their file names to its new address

**How it showed.** Three brokers got new ports, one at a time. The host went on dialling the old ones, and was then cut off. Found by a tester (a model) of operating.

**Cause.** An address in the file always stood, as the owner's choice. But joining and `deploy` write every broker there.

**Fix.** It stands unless the brokers' list had the same address, and now has another. The host keeps that with what it has learnt, and vets the new address as any learnt one.

**Cost.** A host that never heard the list with the old address takes its file's for a tunnel, and keeps it.

**Test.** `test_a_host_follows_a_broker_that_moves_unless_its_file_has_another_way_there` in `tests/host/test_brokers.py`.
