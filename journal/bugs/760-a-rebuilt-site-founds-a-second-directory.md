# 760. A rebuilt site that has all the founders, and is cut off, founds a second directory (open)

**How it showed.** In a simulation by the author of [sites](../sites.md), the directory's three first members were in one site, which the directory had left. They started with empty disks and credentials that had no
count of commits, and for over 3 s reached no other broker and no host. They founded a cluster. Once the cut healed, all brokers halted, and the override warned that it would keep the new, empty directory.

**Fixed in part.** An empty directory now elects no master until every broker that its members know of has answered. That closes it if any founder is in another site.

**Left.** Brokers that were added later are not in `broker.toml`, so founders with empty disks cannot tell this from their first start. Nothing is lost unless an operator repeats the override against its warning.

**Left to try.** Making the founding an operator's act, or letting `broker.toml` list later brokers too. A second look found no rule for the brokers alone: their files, disks and messages are exactly those of a first start.

**Test.** `test_a_rebuilt_site_that_cannot_reach_the_others_founds_no_second_directory` in `tests/broker/upkeep/test_sites.py` is expected to fail with three founders.
