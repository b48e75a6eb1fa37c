# 724. A backup that was copied over a crashed broker's data was ruined by the leftover `-wal`

**How it showed.** Found by a tester (a model). Three brokers were backed up as documented, and later killed. The backups were copied over their `data`, as `cp -a` does.
Each broker set its store aside as damaged, and after `override --accept-loss` the cluster had no batches. With one broker of three, an export once lacked a file.

**Cause.** A crash leaves `logs.sqlite-wal`, and a stopped broker's backup has none to overwrite it. SQLite replays it onto the older file. Its "How To Corrupt An SQLite Database File"
lists this in section 1.4. Our docs did not say to empty `data`.

**Fix.** `docs/operating.md` says so now. And a store that closes with no `-wal` left gets the empty file `logs.closed`, which its backups carry along. Beside a `-wal` that is not empty,
the broker refuses to start, before SQLite opens anything. No crash leaves both: the folder is synced between the end of the `-wal` and the making of the note, and between the removal of the note
and the opening of the store. Data without the note, such as 0.4.0's, opens as before.

**Not chosen.** Deleting the `-wal`. SQLite's page on WAL calls it part of the database's persistent state, and it may be the store's own: a snapshot that is copied over a cleanly
stopped broker's data gives the same names. That mix is sound, but is refused too. The same advice mends it.

**Cost.** One more fsync at a start, and one at a stop.

**Limits.** Only the docs protect a backup without the note: one from 0.4.0, one whose disk had no room for it, or `logs.sqlite` copied alone.
`broker override` still does not tell an empty store from an old one. No real power cut was tried; a test checks what each sync sees.

**Tried by another tester (a model).** A broker restarted after each of 11 kills and disk errors at its start or stop, and 26 batches kept their rows through 18 rounds of backups and restores.
A snapshot that is copied into an older backup's folder keeps that one's note, and is refused even in an empty `data`, until `logs.closed` is deleted. The docs now ask for a new folder.

**Test.** `test_a_backup_copied_over_a_crashed_store_is_refused_untouched` and the two after it, in `tests/log/test_disk.py`.
A real broker also refused the mix, and started once the backup was in an empty folder.

A test that failed once beside this fix was [729](729-a-receipt-newer-than-the-backup.md).
