# 1601: an accepted loss opens what only an unknown host has closed

**How it showed.** A host joins after the brokers' backup and closes a model, while the supplier's other hosts are all down. The brokers are restored, and the loss is accepted while that host is away.
Nobody who is left has heard of it, so nobody waits for it, and the other hosts serve the model as their own files allow.

**Fix.** After an accepted loss, every model and build is [on hold until its supplier reopens it](../closing-is-a-record.md#after-an-accepted-loss). Hosts no longer remember closings or each other.

Test: `test_a_loss_opens_nothing_that_an_unknown_host_remembers_closed` in `tests/broker/directory/test_closings.py`.
