# 235. A restore revived withdrawn and spent invitations

**How it showed.** Found by a tester (a model) of the guards. After `data` was restored and the loss accepted, a withdrawn invitation and a spent one each admitted a newcomer.

**Cause.** Withdrawals and uses are in the directory only.

**Fix.** An invitation notes how many overrides had given up data. One more voids it, and the override says so.

**Cost.** Open invitations must be made again after such an override. Those of 0.4.0 are void if the cluster had ever had one.

**Not taken.** Keeping withdrawals beside the credentials: it covers neither uses nor restored machines.

**Test.** `tests/broker/restore/test_startup_check.py`: `test_an_accepted_loss_brings_no_withdrawn_or_spent_invitation_back`.
