# 1620: a restore forgets renewed keys, which a later rotation has made void

**Fixed in 0.6.0.** A replaced intermediate counts only for keys that the directory has recorded, and a restore undoes those records. So a party was refused if it got its key after the backup, and had not dialled since a later `convoy rotate`.
It needed a new invitation, unless `convoy deploy` made its key. No data is lost.

**How it showed.** A fleet was backed up, rotated twice and restored. The operator had dialled only between the rotations, and so could not end the halt: it was told to "ask the operator for an invitation".
`fleet up` renewed its key, by the code that `convoy deploy` uses. An operator who checks `convoy members` after each rotation, as the manual says, is spared.

**Fix.** Before a broker voids an intermediate, it writes the recorded keys of that one to `keys.json` beside its credentials, as it does revocations. It honours those, and gives the directory back any that it lacks.

**Cost.** One file, written at each rotation. A machine that is restored whole needs the copy of `credentials` that the manual asks for after each `rotate`.

Test: `test_a_key_that_is_newer_than_the_backup_outlasts_a_rotation_and_a_restore` in `tests/trust/test_changing_keys.py`.
