# 2473: after the upgrade, a spare that an old loss had given up on served a closed model

**Found by** a tester of the fix of 2220, which brought it in.

**How it showed.** Under 7361b0ec, a model was added and closed after a backup. The brokers were restored, and the supplier ended the wait for its hosts by reopening another model. A missing spare returned after the upgrade, and ran the closed one.

**Cause.** Once the wait was given up, `EarlyLosses.take` dropped all holds, and with them the hosts that were still missing. The old rule had gone on closing what those brought.

**Fix.** Hosts that have not answered since that loss stay known as away. What they bring that the directory lacks is held.

**Cost.** Such a host's new files need a `reopen`, as under 7361b0ec.

**Test.** In `tests/broker/directory/test_returning_hosts.py`, by this bug's number.
