# 105. After a restore, hosts did not learn of a new broker

**How it showed.** A broker was added, all were restored from before that, and another was added. The host never dialled it.
Found by the directed tests of 0.4.0.

**Cause.** Hosts took the list of brokers with the highest index in the directory, and a restore takes the index back.

**Fix.** They compare the entry's epoch first. An accepted loss begins a new era, so every later entry ranks higher.

**Rejected on paper.** Comparing the number of overrides first: a broker hears of an override before its copy of the directory is rewritten, and
would send the new number with the old index.

**Cost.** None.

**Test.** `test_hosts_learn_of_a_broker_that_is_added_after_a_restore` in `tests/promises/test_restores.py`.
