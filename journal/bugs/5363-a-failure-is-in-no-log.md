# 5363: A takeover of a failing run costs a replay (open)

**Found** with the fix of [5060](5060-a-takeover-started-a-second-instance.md), which leaves it.

**How it shows.** The master dies while a failing run's rows are computed again. A sound unit is replayed once more, and `recoveries` lists it.

**Cause.** The failure is only in the master's memory, so the new one must find it again.

**Fix.** None yet. Saving the failure would not be enough: its second try needs inputs that no row holds.

**Test.** `test_no_sound_unit_is_rebuilt`, which is expected to fail.
