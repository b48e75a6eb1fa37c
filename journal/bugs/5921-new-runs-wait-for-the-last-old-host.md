# 5921: New runs wait while the last old host of two drains (a cost that stays)

**Found** by a tester of [disputed probes](../disputed-probes.md), which brought it.

**How it shows.** An update changes a model's last bits, and no other part of its platform. One of two hosts has it, and the other drains. New runs stay queued until that one is updated, or has been gone for 5 minutes, and say why.

**Why it stays.** The updated host gives rows that no other has given, against those of two. Nothing tells it from one that has begun to err. Ignoring a host that drains would bring back 5581 for each drain, and giving that host the runs would never let it empty.

**Test.** `test_while_the_last_old_host_drains_new_runs_wait_for_its_update`.
