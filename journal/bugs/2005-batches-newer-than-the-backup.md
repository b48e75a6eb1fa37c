# 2005: archived batches newer than the backup could be neither read nor deleted

**Fixed.** Found by a review of 7361b0ec with directed tests.

**How it showed.** After a restore, such a batch had all its files, and `results` and `delete` said that there was no such id.

**Cause.** Only the folders of batches that the directory knew were ever listed, and an index lacked what the directory keeps of a batch.

**Fix.** `upkeep/intake.py` [takes such batches in](../archive-and-restores.md#batches-that-the-directory-never-had), from whichever archives answer. They are listed by their age, so that `last` stays the newest.

**Cost.** New fields in the index, a new entry, and a listing of each archive's top folder a minute. A batch that 7361b0ec archived comes back without its submitter and its key.

**Tests.** The last two of `tests/broker/archive/test_restored_brokers.py`, and `sim.histories`.
