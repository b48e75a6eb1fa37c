# 2960: A cut-off site disowned the real restore

**Who found it.** A tester (a model) of the fix of bug 2581, which caused it. It was in no release.

**How it showed.** The brokers' site was out of reach, and ran on. The operator restored one broker elsewhere, and wrote the others off. When a customer later reached the old site, it denied a finished batch, accepted a new one, and made the client drop its notices.

**Cause.** A cluster that had run all along took the other for a trial, unless most hosts showed it that one's receipts. Hosts that have moved never dial it.

**Fix.** A broker disowns receipts and notices only while most hosts reach it.

**Cost.** While most hosts are away, a trial's receipt halts the real cluster, as in 7361b0ec. That is part of bug 2780.

**Test.** `test_a_cluster_that_its_hosts_have_left_disowns_nobody`.
