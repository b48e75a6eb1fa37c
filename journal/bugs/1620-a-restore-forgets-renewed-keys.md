# 1620: a restore forgets renewed keys, which a later rotation has made void

**Open.** A replaced intermediate counts only for keys that the directory has recorded, and a restore undoes those records. So a party is refused if it got its key after the backup, and has not dialled since a later `convoy rotate`.
It needs a new invitation, unless `convoy deploy` made its key. No data is lost.

**How it showed.** A fleet was backed up, rotated twice and restored. The operator had dialled only between the rotations, and so could not end the halt: it was told to "ask the operator for an invitation".
`fleet up` renewed its key, by the code that `convoy deploy` uses. An operator who checks `convoy members` after each rotation, as the manual says, is spared.

A fix would keep the records in each broker's credentials folder too, as revocations are.

Test: `test_a_key_that_is_newer_than_the_backup_outlasts_a_rotation_and_a_restore` in `tests/trust/test_changing_keys.py`.
