# 2310: after a loss, a new or emptied host can open a model that was closed in the lost time

**Open. Found by** a review of the fix of 2224, whose file admits it.

**How it shows.** A model is added and closed after the backup, and the host that closed it stays down after the restore. A newly invited or wholly emptied host then brings that model, with a wider policy.
It is served if the supplier has reopened anything since the loss, or if the backup lacks the supplier.

**Cause.** Neither the directory nor that host remembers the model, so it looks like one that was added after the loss.

**Why it is open.** No fix was tried. Holding every unknown model and build for good would close the gap, but each later release would then need a command.

**Test.** In `tests/broker/directory/test_returning_hosts.py`, by this bug's number. It is expected to fail.
