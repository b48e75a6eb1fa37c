# 760. A rebuilt site that has all the founders, and is cut off, founds a second directory (open on a cluster's first day)

**How it showed.** In a simulation by the author of [sites](../sites.md), the directory's three first members were in one site, which the directory had left. They started with empty disks and credentials that had no
count of commits, and for over 3 s reached no other broker and no host. They founded a cluster. Once the cut healed, all brokers halted, and the override would have kept the new, empty directory.

**Cause.** Brokers that were added later are not in `broker.toml`, so founders with empty disks cannot tell this from their first start. And nothing told one founding from another.

**Fix.** An empty directory elects no master until every broker that its members know of has answered. If there is a second founding all the same, the two are [parted histories](../generations.md#parted-histories):
neither listens to the other, neither is overwritten, and no override goes ahead until it names one.

**Second fix (K12).** A review of 7361b0ec pointed out that the second cluster calls all runs unknown, and swallows batches. But the operator's description does know of the later brokers.
So `convoy deploy` now writes `has_run = true` for founders that all lie in one of several sites. Their empty stores then count as lost ones, and if they meet no other broker they halt.
Writing it whenever any broker was added was rejected: a description that grows before the cluster's first start is plain use, and that cluster would halt. `test_founders_that_are_rebuilt_in_their_one_site_found_no_second_cluster` shows it on real brokers.

Since [2921](2921-sites-before-the-first-start-halted-a-cluster.md), it also wants proof that the cluster has run.

**Third fix.** A founding that nobody has used gives way to a used one that serves. A store is unused while it has no log but the directory, and that has only entries which brokers write by themselves, and none that is unsaved.
Each broker judges its own store. Whatever was granted is on a majority, which then stays, so no grant is set aside. Any kind of entry that is not listed counts as a use.

| Version | Seeds that still stalled |
| --- | --- |
| The rule alone | 2 of 12, by [2923](2923-emptied-founders-noted-a-false-loss.md) |
| With that fixed | 4 of 50: a host had taken a receipt from the second directory just before it gave way |
| And hosts get no receipt from an unused directory | 0 of 75 |

On real brokers it first did nothing, as they note their boots in the directory, and that entry was not listed. It costs one field in heartbeats.

That rule went with the overrides, in 0.7.0.

**Fourth fix.** Founders that start from the very files of their first start have only the date to tell the two apart. If the cluster's root is over a day old, and they know of no host and no batch, they stay in doubt until an operator vouches.
They then grant nothing, take no host's terms and call no run unknown, so emptying them loses nothing. That needs no new file, and so covers every cluster that exists.

| Option | Verdict |
| --- | --- |
| Every founding needs an operator's command | It would leave no case, but break every script that installs a cluster, for a fault that takes added sites, a reinstallation and a cut at once. |
| The first request of an operator's unused profile counts as that command | An operator who has restored the deployment's folder too would found the second cluster by `broker list`. |
| **Only a late founding needs it** | Chosen. |

**Cost.** A cluster that first starts over a day after `convoy deploy` needs one `convoy broker vouch`. So does one of that age that reboots before it has had any host or batch.

**Left.** The same within a cluster's first day, unless `deploy` was run again.

**Tests.** `tests/broker/restore/test_second_founding.py`, where the first day is expected to fail, and those that use `with_a_rebuilt_site_that_is_cut_off` in `tests/broker/upkeep/test_sites.py`.
