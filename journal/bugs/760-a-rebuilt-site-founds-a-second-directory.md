# 760. A rebuilt site that has all the founders, and is cut off, founds a second directory (no longer a loss)

**How it showed.** In a simulation by the author of [sites](../sites.md), the directory's three first members were in one site, which the directory had left. They started with empty disks and credentials that had no
count of commits, and for over 3 s reached no other broker and no host. They founded a cluster. Once the cut healed, all brokers halted, and the override would have kept the new, empty directory.

**Cause.** Brokers that were added later are not in `broker.toml`, so founders with empty disks cannot tell this from their first start. And nothing told one founding from another.

**Fix.** An empty directory elects no master until every broker that its members know of has answered. If there is a second founding all the same, the two are [parted histories](../generations.md#parted-histories):
neither listens to the other, neither is overwritten, and no override goes ahead until it names one.

**Second fix (K12).** A review of 7361b0ec pointed out that the second cluster calls all runs unknown, and swallows batches. But the operator's description does know of the later brokers.
So `convoy deploy` now writes `has_run = true` for founders that all lie in one of several sites. Their empty stores then count as lost ones, and if they meet no other broker they halt.
Writing it whenever any broker was added was rejected: a description that grows before the cluster's first start is plain use, and that cluster would halt. `test_founders_that_are_rebuilt_in_their_one_site_found_no_second_cluster` shows it on real brokers.

**Left.** A stall until the operator has decided. Founders that start from the very files of their first start still found a second cluster, as [nothing tells the two apart](../losses-nobody-can-see.md).

**Test.** `test_a_second_founding_displaces_nothing_and_the_operator_must_choose` in `tests/broker/upkeep/test_sites.py`.
