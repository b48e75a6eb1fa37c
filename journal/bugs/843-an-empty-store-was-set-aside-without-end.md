# 843. After an accepted loss, an emptied broker set its new store aside without end (fixed)

**How it showed.** A tester of [generations](../generations.md) found two `undone` files after one restore. With brokers 200 ms apart and hosts 1 ms away, a broker with an empty `data` made 24 in 43 s, and stayed `down`.

**Cause.** A store stopped being blank once it had promised an epoch. A host's receipt makes it do that. So wherever a host arrived before the first peer, the store passed for one that had missed the generation.

**Fix.** A new store is blank until it holds a record, or hears from one that is not blank.

**Test.** `test_an_empty_store_that_hosts_reach_before_its_peers_is_not_set_aside` in `tests/broker/restore/test_generations.py`.
