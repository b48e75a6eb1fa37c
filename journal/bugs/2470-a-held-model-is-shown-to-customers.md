# 2470: after a restore, customers saw a held model that had never been open to them

**Found by** a tester of the fix of 2224. 7361b0ec has it too.

**How it showed.** A model was added and closed after the backup, and its host died. After the restore, a spare started. `convoy models` then gave the model's variables and start values. No row was computed.

**Cause.** Holds acted only on hosts. The spare offered the model until the directory had saved its statement, and the catalogue remembered that offer.

**Fix.** After a loss, the catalogue hides a model until a statement that names it is saved. If that puts it on hold, it stays hidden until `reopen`.
Hiding every held model was not chosen: a waiting run fails if its model is closed when its turn comes (2340). For the same reason, a known model's newer build is still shown (2311).

**Cost.** In a cluster that has accepted a loss, a new model is listed one saved entry later. Until `reopen`, a submission of a hidden model is refused as unknown.

**Test.** In `tests/broker/directory/test_returning_hosts.py`, by this bug's number.
