# 3165: `tune` left its pilots running after an outage

**How it showed.** Found by a tester of the clients. After 50 s without a broker, `tune` failed. Three pilots ran on, and nothing said so.

**Cause.** Removal was tried once, for 20 s, and its errors were dropped.

**Fix.** It is tried for two minutes, as long as a wait bears silence. `tune` names the batches after the first failure, and again if it gives up.

**Cost.** A failed `tune` can end two minutes later. Pilots still outlast a longer outage, as only their client knows that they are no longer wanted.

**Test.** `test_pilots_are_removed_after_an_outage_or_else_named` in `tests/client/tuning/test_pilots.py`.
