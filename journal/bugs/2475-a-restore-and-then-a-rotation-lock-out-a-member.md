# 2475: a restore and then a rotation lock out a member who is newer than the backup

**Open. Found by** a tester of the fix of 1620, which is the same in the other order.

**How it shows.** A customer joins after a backup. The brokers are restored, and `convoy rotate` runs before she dials again. She is told to ask for an invitation.
`convoy members` does not list her, so the operator is not warned. No data is lost. Keys that were renewed since the backup should fare alike, which was not tried.

**Cause.** `keys.json` is written only as an intermediate is voided, from a directory that has lost her key by then.

**Why it is open.** No fix was tried. Each key would have to be kept as it is recorded. `KeptList` only grows, and rewrites its whole file each time, which does not suit pools of short-lived hosts.

**Test.** In `tests/trust/test_changing_keys.py`, by this bug's number. It is expected to fail.
