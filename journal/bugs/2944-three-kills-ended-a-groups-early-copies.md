# 2944: Three quick kills ended a group's early copies

**Who found it.** A tester (a model) of the fixes to stalls. It was in no release.

**How it showed.** Every worker on the second copy's host was killed for 10 s. The group then had no second copy until its end.

**Cause.** The fix of bug 2722 tried the working copy's host only after three losses, and three losses end the tries.

**Fix.** The third try may go to that host.

**Cost.** Until another host comes, one death then takes both copies.

**Test.** `test_a_host_that_kills_every_second_copy_leaves_the_group_one_elsewhere`.
