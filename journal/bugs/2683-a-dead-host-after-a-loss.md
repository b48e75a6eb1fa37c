# 2683: after an accepted loss, one dead host stopped all its supplier's runs (no longer the cause; the wait stays)

**Found by** a review of the documents of 7361b0ec (K44).

**What has changed.** 7361b0ec waited for each of a supplier's hosts. Since [1601](1601-a-loss-opens-what-an-unknown-host-closed.md), no host is waited for: every supplier's runs wait for one `reopen`, on any host that is up.
`test_a_loss_holds_the_models_of_a_supplier_that_the_backup_lacks` reopens with a host down.

**Why waiting is the only safe thing.** One host is enough to close a model. Take two histories, in only one of which the dead host closed it in the lost time. The restored brokers and the living hosts can hold the same bytes in both.
Any rule that goes on in the first runs a withdrawn model in the second. Not even all known hosts are enough, as the closer may have joined after the backup. Only the supplier knows.
