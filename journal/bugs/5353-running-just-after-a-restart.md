# 5353: Runs show `running` just after all brokers restart (open)

**Found** by [a check of the promises](../promise-list.md).

**How it shows.** Within seconds of all brokers' restart, some runs showed `running`, though their supplier had been cut off for 10 s.

**Cause.** Not traced. A new master cannot know how long a host has been away.

**Fix.** None yet.

**Test.** None.
