# 2220: the upgrade from 7361b0ec stopped every run, if the cluster had ever accepted a loss

**Found by** a tester of the operator's tools.

**How it showed.** A loss had been accepted and settled long before. After the upgrade every model was on hold. Closings that hosts had given back after that loss were gone too.

**Cause.** The directory is read from its start. The fix of [1601](1601-a-loss-opens-what-an-unknown-host-closed.md) gave the stored `GenerationBegun` a new meaning, and dropped the fields that had ended the old wait.

**Fix.** New entries say `awaits_reopen`. Older ones are read by the rule of their time (`broker/directory/early_losses.py`). A wait that had not ended by the upgrade becomes a hold, as hosts no longer give closings back.
Merely skipping old entries would have opened what those statements had closed.

**Cost.** The old rule stays, for stored entries only.

**Test.** `test_the_upgrade_leaves_a_loss_as_protocol_6_had_left_it` in `tests/broker/directory/test_closings.py`.
