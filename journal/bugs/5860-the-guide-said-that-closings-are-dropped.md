# 5860: The guide said that `recover` takes over no closing

**Found** by a tester who followed the guide. A limit that its supplier had lifted since the backup was in force again, and no step mentioned it.

**Cause.** `recover` keeps closings on purpose, since a moved host may be older than one. The guide was from before that.

**Fix.** It now says so, and names `convoy host reopen`. No code changed.
