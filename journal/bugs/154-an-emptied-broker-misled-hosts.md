# 154. An emptied broker sent hosts to the removed founders

**How it showed.** After a power cut, a broker with an empty disk told a starting host of the founders only. The host dropped the brokers of
its own file, and the brokers waited for that host. Found by a tester (a model) of the brokers' core.

**Cause.** A broker sent its list before it had caught up, and a host dropped every broker that a list lacked.

**Fix.** A broker marks its list as proven only once it has caught up, after the host dialled and after the last override
(`broker/host_lists.py`). Other lists only add brokers.

**Cost.** One round of catching up for the hosts that have dialled in the last 0.25 s. Hosts hear of a new broker up to 0.25 s later.

**Test.** `test_a_list_that_is_not_proven_only_adds_brokers` and `test_a_broker_proves_its_list_only_with_a_majority` in
`tests/host/links/test_brokers.py`.
