# 2224: an accepted loss opened a closed model that was newer than the backup

**Found by** a tester of the operator's tools. The fix of [1601](1601-a-loss-opens-what-an-unknown-host-closed.md) brought it in.

**How it showed.** After a backup, a supplier added a model to a shared folder, and closed it on one host. That host went down, and the brokers were restored. A spare that had been off then served the model.

**Cause.** A subject that the directory did not know was held only if that very host had seen it saved.

**Fix.** All that may be older than the loss is held (`broker/directory/holds.py`): whatever appears before the supplier has reopened anything, and whatever is in the folder of a host that comes back from before the loss.
A statement now says which loss its host has heard of, so that a host which has been up since counts as back.

| Not chosen | Why |
| --- | --- |
| Hold unknown subjects only until the first `reopen` | The spare opens the model if it starts after another model was reopened. |
| Hold every unknown subject for good | Each later release of any model would need a command. |

**The limit.** After the first `reopen`, or for a supplier that the backup lacks, a model that only a newly invited or wholly emptied host brings counts as new. Nothing tells the two apart.

**Cost.** One more statement from each host after a loss. A spare's new files need a `reopen`.

**Tests.** In `tests/broker/directory/test_closings.py`, by this bug's number.
