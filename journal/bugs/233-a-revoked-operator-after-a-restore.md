# 233. Restored brokers obeyed a revoked operator

**How it showed.** Found by a tester (a model) of the guards. Whole machines were restored with the host off. An operator who had been revoked since listed the members
and revoked the rightful operator, who could then not accept the loss.

**Cause.** As in [bug 231](231-operators-served-in-doubt.md).

**Fix.** The same.

**Still open.** That operator can give the override, and is served from then until a host dials. Nothing on the restored machines tells the two operators apart.
Asking for a file of a broker's machine would, but the operator's commands have no such access today. It was not built.

**Test.** `tests/broker/test_probation.py`: that of bug 231, and `test_an_operator_who_was_revoked_since_the_backup_cannot_vouch`, which is expected to fail.
