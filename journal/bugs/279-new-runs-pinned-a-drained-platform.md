# 279: new runs pinned the platform of a drained host

**How it showed.** Found by a tester (a model) of the hosts. A library was updated host by host. A run submitted while the last old host was drained pinned that host's platform, and stalled for good after its update. The fix of 26 brought this.

**Cause.** `Catalogue.versions` kept the current version while any host called it current, drained or not.

**Fix.** The catalogue hears which hosts drain. If all that call the current version current do, the same build on a serving host takes its place.
A drain never changes the build.

**What remains.** A run that is submitted while no serving host offers the model, as in the second or two of an updated host's probe, pins the old
platform. So do runs queued before the drain. The tester's own case falls in that window, and stays as an expected failure beside one that awaits
the probe. Letting a run with no saved row pin afresh would mend it, and was not tried.

**Test.** `tests/host/test_platform_changes_fleet.py`.
