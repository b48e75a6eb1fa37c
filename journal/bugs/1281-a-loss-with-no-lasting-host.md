# 1281: An accepted loss waited for nobody where no host was lasting

**Fixed before 0.6.0.** It is what [short-lived hosts](../hosts-can-leave.md) brought back of [842](842-an-accepted-loss-opened-a-closed-build.md).

**How it showed.** All of a supplier's hosts were short-lived, and one closed a model. They ended while the brokers were restored, and the next host served it.

**What failed.** At first only a supplier with no lasting host had to `reopen`. That left a closing which only short-lived hosts heard, while every lasting one was down.

**Fix.** From a supplier's first invitation with `--lapse`, for good, only `reopen` ends its wait after a loss. The directory has that fact, and so has every host's memory.
It hangs on the invitation, not on the hosts, since a backup may be from a moment when there were none.

**The limit** is that of any host: if the invitation is newer than the backup, and every lasting host has been down since before it, nothing that is left knows of it. The closing then returns when such a host dials.

**Found with it,** on a fleet with one host dead:

- `host status` advised `reopen --all`, which would have opened the very model that the dead host had closed. It now says to name the models.
- `host check` passed, though nothing was on offer. It now names the wait.
- The operator was told nothing. The override now names the way out. A run's status still says only that no host will take its unit.

**Tests.** In `tests/broker/directory/test_closings.py`, by this bug's number.
