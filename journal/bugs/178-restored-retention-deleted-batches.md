# 178. A restored retention deleted batches

**How it showed.** The retention was switched off after a backup, to keep a batch. After the restore and its override, the old setting
deleted the batch within 10 s. Found by a tester (a model) of operating.

**Cause.** The override ended the doubt that held the chore back, and no setting can be changed during a halt.

**Fix.** A `Retention` entry records how many overrides there had been, and holds only until the next. Every override says so, and so does
`convoy broker retention`.

**Not taken.** Proposing `Retention(None)` after the override: a crash in between would leave the old setting in force.

**Cost.** After any override, disks fill until an operator sets the retention again.

**Test.** `test_an_accepted_loss_suspends_the_retention_until_it_is_set_again` in `tests/broker/restore/test_startup_check.py`.
The system's simulator also requires that an override suspends an earlier setting, and catches the bug when it is planted.
