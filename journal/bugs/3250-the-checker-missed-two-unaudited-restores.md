# 3250: The checker missed two kinds of unaudited restore (fixed)

**Who found it.** Two testers (models) of the tightened checks, by reading and with planted records. No fleet showed either.

**How it showed.** A run could have finished with no audit, and passed, if its image was pure when restored and ceased to be so, or if its recovery was listed with `to_step` at the last step.

**Cause.** Status told only what an image was as it caught up, and not what it gave afterwards.

**Fix.** A recovery or move has `needs_audit` once its copy gives a new row while it is not pure. That comes from the host's block, and not from the master's decision to audit. The checker excuses an image only if the old conditions hold and the status denies that it needs one. The rig had no such rule, and has one now.

**Not done.** Clearing `is_pure` would have needed no field, but the master reads it to blame an image for rows that were saved earlier. The checker still has only the status's word on purity.

**Cost.** One field, which older records read as false, and one more record of the places for each such restore.

**Tests.** `test_the_checker_would_miss_no_audit`, and three planted records in `tests/promises/test_checker.py`. The system passed at once.
