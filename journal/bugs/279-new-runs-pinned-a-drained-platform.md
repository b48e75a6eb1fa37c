# 279: new runs pinned the platform of a drained host

**How it showed.** Found by a tester (a model) of the hosts. A library was updated host by host. A run submitted while the last old host was drained pinned that host's platform, and stalled for good after its update. The fix of 26 brought this.

**Cause.** `Catalogue.versions` kept the current version while any host called it current, drained or not.

**Fix.** The catalogue hears which hosts drain. If all that call the current version current do, the same build on a serving host takes its place.
A drain never changes the build.

That left runs that were queued already, or were submitted during an updated host's probe. So a run that has not begun now gets new platforms once no host
has taken it for 5 s, and a steady host has its builds on others (`master/placement/repinning.py`). Its master appends the changed job to the log, and leads
the run again once that is saved. A client that knows of saved rows takes the job only from a replica that has rows, so no manifest names the first platform.
Units whose scenario names a platform keep it. A finished run's rerun may move, as [its rows are compared](../checking-reruns.md).

**Cost.** A batch can have runs on two platforms. Each status and manifest says which. For a run that has begun, see [bug 352](352-a-begun-run-outlived-its-platform.md).

**Test.** `tests/host/models/test_platform_changes_fleet.py`.

**Open.** A platform that is missing for only a few seconds is given up too, and a rerun then fails if its bits differ. A longer wait would only move that limit.
`test_a_run_that_has_not_begun_keeps_its_platform_through_a_short_absence` in `tests/master/test_needless_changes.py` is expected to fail.

**Weighed, and not built.** A wait of minutes for reruns alone, as only they can fail of this. The time is counted for each run while its broker leads it. So each wave of a large batch would wait afresh,
and a run that is set aside for memory meanwhile might never move. It would take a time for each platform, which brokers do not keep.
