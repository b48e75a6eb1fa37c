# 2310: after a loss, a new or emptied host could open a model that was closed in the lost time (fixed)

**Found by** a review of the fix of 2224, whose file admits it.

**How it showed.** A model was added and closed after the backup, and the host that closed it stayed down after the restore. A newly invited or wholly emptied host then brought that model, with a wider policy.
It was served if the supplier had reopened anything since the loss, or if the backup lacked the supplier.

**Cause.** Neither the directory nor that host remembered the model, so it looked like one that was added after the loss.

**Fix.** A host that has never seen a statement of its own saved is doubted. Its models that the directory does not know are held. So are its unknown builds of known models, while a host from before the loss is still a member and has not come back.

| Not chosen | Why |
| --- | --- |
| Hold every unknown subject for good | Each later release would need a command. A file that appears on a known host is its owner's act. |
| Hold a new host's unknown builds for good | A pool's releases all arrive on new hosts. |

**Cost.** In a cluster that has ever accepted a loss, a new supplier, or a new host with a new model, needs one `reopen`, which its status asks for. A loss under protocol 6 does not count (2220).
A new host's build of a model that its supplier has reopened follows that model, once all known hosts are back or gone.

**Tests.** In `tests/broker/directory/test_returning_hosts.py`: `test_a_loss_opens_no_closed_model_that_only_a_new_host_brings`, and the next.
