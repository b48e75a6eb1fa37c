# 3422: A deletion lost another run's archived file

**Who found it.** The rig, in `archive-members` 314005, with 25 s of faults.

**How it showed.** A run was deleted while one of two archives was away. A file in the other was damaged 1.5 s later. Another run of that batch could then not be read.

**Cause.** The batch's files were rewritten in one archive alone. The other came back, and found no sound replacement to copy. It counted as complete all the same, and gave up its old file, which was the last sound copy.

**Fix.** While a file is missing or damaged in every archive, the old files of its kind stay.

Tidying then packs the replacement again from the old file, without the deleted runs, in the order of their deletion. It writes the result only if its SHA-256 is the one in the lost file's name.

**Cost.** Until then the old files hold the deleted run's part. A broker whose zlib gives other bytes than the writer's rebuilds only rows, which ZIP does not compress. The old file then stays.

**Test.** `tests/broker/archive/test_lost_replacements.py`, which fails without the rebuilding.
