# 591. One message of a host can take 1.4 GB of a broker's memory (open)

**How it shows.** What is left of [83](083-no-budget-for-a-party.md). A party with a host's credentials sends an offer of 63 MB, with 7 million empty variables. The broker's peak memory
grows by 1.4 GB, where all hosts' waiting messages may take 256 MiB. A broker with less to spare would be killed. No agent sends such an offer.
Found by an audit (a model) of the manual, which admitted it, though no known issue did.

**Cause.** A parcel is decoded whole before its size is judged, and a tiny value takes over 20 times its bytes as an object.

**Not tried.** Hosts' messages could stay encoded until their size is checked, as people's requests do, with a lower limit for those that have lists.
That adds a step to every row's path, and the limit must pass a sound host's largest offer.

**Test.** `test_one_message_takes_less_memory_than_all_hosts_may_have_waiting` in `tests/trust/test_lying_hosts.py` is expected to fail.
