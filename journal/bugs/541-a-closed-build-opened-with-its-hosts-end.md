# 541. A closed build opened once the host that had closed it was revoked or emptied

**How it showed.** An owner closed a build on one host while another was down, replaced it, and opened the successor. The first host was then revoked, or came back with an empty data folder.
The other ran new runs on the withdrawn build. Suspected by reading the fix of [421](421-a-closed-build-opened-on-another-host.md), and confirmed on a fleet. A tester (a model) of operating found the emptied host too.

**Cause.** The terms of a replaced build were part of one host's statement. A revocation deleted that, and an emptied host replaced it with one that knew of no build.

**Fix.** The directory keeps what a revoked host had stated of replaced builds, up to 4 MiB for a supplier, newest first. It still lifts that host's policy for models.
A host takes back from the brokers what it had stated of builds that it has forgotten. A statement therefore also names the builds that were last held on their model's present terms.
Both can only narrow what a host allows. A host that has the build's file in its folder is not bound, so putting the file back opens it, as before.

**Not taken.** Keeping a revoked host's terms for its current builds too. An owner revokes a dead host to lift just those, and runs that were accepted afterwards would stall on a host that fetches their build from the vault.

**Cost.** About 80 bytes of a statement for each remembered build, and an entry in the directory for each host and new build.

**Since 0.6.0** [the record of closings](../closing-is-a-record.md) decides which terms hold, in place of hosts' memories, pins and revocations. Its tests are `tests/broker/directory/test_closings.py` and `tests/host/models/test_closed_builds.py`.
