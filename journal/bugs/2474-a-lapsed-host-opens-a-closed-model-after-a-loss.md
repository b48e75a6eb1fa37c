# 2474: after a loss, a lapsed host served a closed model

**Found by** a tester of the fix of 2224.

**How it showed.** A short-lived spare had lapsed before the backup. A model was then added to its shared folder, and closed on another host. After a restore and another model's `reopen`, the spare returned and ran it.

**Cause.** Only hosts with a present statement counted as older than the loss.

**Fix.** Those that have left count too. One that the directory has forgotten, along with the oldest of over 1,000 removed builds, is like a new host (2310).

**Cost.** New files need a `reopen` if such a host brings them first, or a new host under its name.

**Test.** In `tests/broker/directory/test_returning_hosts.py`, by this bug's number.
