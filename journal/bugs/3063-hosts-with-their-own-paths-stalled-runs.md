# 3063: Hosts that list different paths stalled an open model's run (fixed)

**How it showed.** Each host shared a log folder of its own. A run of 20 steps stalled with no fault, and took 35 s on 5 hosts and 96 s on 10. It was never released. Found by a tester of the fixes of 2800 to 2810.

**Cause.** Under [2454](2454-withdrawing-a-path-fails-runs.md)'s rule only the first copy's host could take the second copy, and that host was tried last.

**Fix.** Once a host has lacked something and all rows are saved, the working copy's host is tried next.

**Cost.** Both computations can then be on one host, though a third would have done, so a fault of that host is less likely to show. An open unit still cannot recover on a host that lacks a path or server of its first host's.

**Test.** `test_hosts_that_lack_a_path_are_not_tried_one_by_one`.
