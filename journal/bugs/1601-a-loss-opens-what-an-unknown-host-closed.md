# 1601: an accepted loss opens what only an unknown host has closed

**Open.** A host joins after the brokers' backup and closes a model, while the supplier's other hosts are all down. The brokers are restored, and the loss is accepted while that host is away.
Nobody who is left has heard of it, so nobody waits for it, and the other hosts serve the model as their own files allow.

Promise T13 was reworded to leave this out. It has its words back, and counts as broken. A fix would have every supplier `reopen` after each accepted loss, as those with short-lived hosts must.

Test: `test_a_loss_opens_nothing_that_an_unknown_host_remembers_closed` in `tests/broker/directory/test_closings.py`.
