# 233. Restored brokers obeyed a revoked operator

**How it showed.** Found by a tester (a model) of the guards. Whole machines were restored with the host off. An operator who had been revoked since listed the members
and revoked the rightful operator, who could then not accept the loss.

**Cause.** As in [bug 231](231-operators-served-in-doubt.md).

**Fix.** The same.

**The override.** That operator could still give it, and was served from then on. Nothing on the restored machines tells the two operators apart, but access to those machines does.
Each broker draws a code at its start and writes it beside its credentials. While brokers are in doubt or halted, `--accept-loss` needs the code of any that is up, and so does a fleet's
retiring of hosts, which would end the doubt too. A client on the broker's machine reads the file by itself. On a full disk the code goes to the broker's log.

**Not taken.** A signature by a broker's key: that is in every backup, and whoever ran `convoy deploy` has it. Asking for the code only where the directory knows two operators: the second may have joined since the backup.

**Cost.** One more step for an operator who works from another machine, and 17 bytes in each beat.

**Tests.** `tests/broker/restore/test_startup_check.py`: that of bug 231, and `test_an_operator_who_was_revoked_since_the_backup_cannot_vouch`.
`test_an_override_after_a_restore_needs_access_to_a_brokers_machine` in `tests/promises/test_restores.py`.
