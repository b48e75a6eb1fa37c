# 2227: `host reopen --all` did not end the hold after an accepted loss

**Found by** a tester of the operator's tools. The fix of [1601](1601-a-loss-opens-what-an-unknown-host-closed.md) brought it in.

**How it showed.** One refused FMU in the folder made the command reopen nothing. A new file whose probe waited for a held run's seat did so for good.
A run whose file had been replaced stayed stalled, while the command and `host check` both succeeded.

**Cause.** `reopen` had become the only way out, but could name only files that were all prepared.

**Fix.** Ending a hold is now an act of its own, which lifts no limit. `reopen` uses it for all that has no ready file: a refused or waiting one, a removed model, or a build that is named as `MODEL/SHA256`.
A model's release covers the host's replaced builds, if the directory still had their replacement and the host has seen no change since. Other builds are named by `reopen`, `status` and `check`.

Releasing all replaced builds was not chosen. If another host had closed one in the lost time, the command that every supplier is told to run would bring back [842](842-an-accepted-loss-opened-a-closed-build.md).

**Cost.** A field in the statement.

**Tests.** By this bug's number, in `tests/master/test_accepted_loss.py` and `tests/broker/directory/test_closings.py`.
