# SQLite as the log's store

## The problem

A broker appends to hundreds of logs with one fsync. It must also find a record by its step, cut a tail, repair
a record, delete a log, and start without reading the data. A night is 15 to 40 GB, or 8 to 22 MB/s over half
an hour.

## Options

`bench/log_store.py`, on an 8-core AMD EPYC virtual machine with ext4; one run of each. Cells are MB/s, and
bytes written for each byte stored. The plain file only appends, with a CRC, so it is a ceiling and not a rival.

| Records in a commit | Plain file | SQLite, 16 kB pages | SQLite, 4 kB pages |
| --- | --- | --- | --- |
| 40 of 1 kB | 69; 1.1 | 21; 17.1 | 22; 16.0 |
| 40 of 10 kB | 216; 1.0 | 96; 4.4 | 123; 3.0 |
| 40 of 64 kB | 421; 1.0 | 247; 2.2 | 225; 2.1 |
| 8 of 1 MB | 712; 1.0 | 313; 2.0 | 255; 2.0 |

The machine was noisy: an earlier run gave the plain file 74 to 1,029 MB/s. SQLite has a third to a half of the
plain file's speed, and writes everything at least twice. That is still several times what a night needs. A file
of our own would need an index, compaction and crash recovery, all of which can lose data. So SQLite it is. The
page size hardly matters; 16 kB was kept for the large records.

Each log that a commit touches dirties index pages, which is why small records cost so much. If disk traffic
becomes the limit, look there first.

## Wrong guesses

**That checksums on rows are enough.** SQLite has none on its pages, and a flipped bit in an index could skip a
record with no error. The index by mark is now kept twice, and both must agree. Then 3,000 single bit flips in a
small store showed two more holes: in 101 a repaired record still could not be read, and in 3 a damaged schema
looked like a full disk. Both now count as a damaged store. The same 3,000 flips then gave: 514 harmless, 804
repaired record by record, 1,682 refilled (the store, or its one log), and none wrong.

**That a log can be deleted in one statement.** SQLite must walk every page of every record, so deleting a night
would hold up all commits. Rows past a log's length are never read, so they are now removed 16 MiB a commit.
This was reasoned, not measured.

## Damage and deletion

A start reads no record. A damaged head costs that broker's copy of one log.

If a read fails, the broker drops its links and opens the store again, once a second.
Only a store that can be read whole, and keeps failing SQLite's integrity check, is renamed to `damaged.sqlite` and refilled.
The broker removes such files once they take more room than the disk has left, and every log has a master or a saved end.
