# 3501: A broker that restarts in an archive's outage marks its empty mount point

**Who found it.** A tester (a model) of the fix of bug 3190, at 6160fcc4.

**How it shows.** The file server of one of two archives is down. A broker restarts meanwhile, and so has an empty mount point. Soon after the server was back for the others, that held 47 files, and `convoy broker list` showed no trouble. Some new batches were then not archived (1 of 9, and 4 of 9 in a second run), and the message blamed another broker's sound mount. It heals with the mount, and no loss was seen. With no outage, nothing is written there, the right mount is named, and all batches are archived.

**Cause.** In `Ownership.handicap`, an empty folder is one sighting and a dead mount is none. So `_others_see_more` is false for the broker with the empty mount point. It marks the folder, and from then on sees as much as the others.

**Fix.** Beside a marked archive, one with no mark takes no batch's file until it is marked. If it holds no batch, it is marked only after most machines have read a small file back from it, which is then removed. No other machine sees a broker's empty mount point. That trial runs apart from the other archives' marks, so that a hanging mount does not delay those.

**Cost.** An added or emptied archive is filled a few seconds later, and only once most machines have it. New batches stay on the brokers meanwhile, and `broker list` says why.

**Test.** `test_no_broker_writes_to_its_empty_mount_point_while_the_archive_is_down_for_the_others`, which now also archives batches afterwards. It fails without the fix.
