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

**Reruns wait for 5 minutes.** A platform that was missing for only a few seconds was given up too, and a rerun then failed if its bits differed. It now waits as it would for a closed model, and by the same kind of count
(`Refusals`). A batch's runs share that on each broker, so its later waves do not wait afresh. That had been the objection to a longer wait.
The cost: after an update for good, queued reruns stall for those 5 minutes, and a new master counts afresh.

**Open.** A plain run still moves after 5 s, and a rerun can still fail after a longer absence.

| Not built | Why |
| --- | --- |
| The long wait for plain runs too | They owe nobody any bits, and cannot fail of a move. Each update of a library would stall every queued run. |
| A wait of 20 s | It would pass the test below, and only move the limit. |
| Reruns never move | Many updates change no bit, and the comparison shows that. Those reruns finish today, and would stall for good. |

**Tests.** In `tests/master/test_needless_changes.py`. `test_reruns_wait_five_minutes_for_their_platform` failed without the wait. `test_a_run_that_has_not_begun_keeps_its_platform_through_a_short_absence` is expected to fail.
