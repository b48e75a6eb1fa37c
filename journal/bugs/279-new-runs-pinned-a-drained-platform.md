# 279: new runs pinned the platform of a drained host

**How it showed.** Found by a tester (a model) of the hosts. A library was updated host by host. A run submitted while the last old host was drained pinned that host's platform, and stalled for good after its update. The fix of 26 brought this.

**Cause.** `Catalogue.versions` kept the current version while any host called it current, drained or not.

**Open.** No fix has been tried.

**Test.** `tests/host/test_platform_changes_fleet.py`.
