# 5372: A first `localtime` failed a coupled run (fixed)

**Found** by a tester of the core. It is what the fix of [5404](5404-qsort-failed-a-coupled-run.md) left.

**How it showed.** A contained model first called `localtime`, or even `gmtime`, in a later step. Its coupled run failed, and its exact one finished.

**Cause.** That call reads the time zone's file, which lay outside a scout's view. An open model was spared, as its worker reads the zone at its start.

**Fix.** A runner's scout may read `/etc/localtime` and what lies in `/usr/share/zoneinfo`. Reading the zone as a runner starts would have put the host's zone into every image, unseen by the watch on purity.

**Cost.** None known. A zone that `TZ` or `TZDIR` names elsewhere still ends a scout.

**Test.** `test_a_scout_may_be_first_to_read_the_time_zone`.
