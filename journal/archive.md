# The archive

**Stale:** deleting, ownership and restores are now as in [Brokers only add to an archive](add-only-archive.md).

## The problem

A year of one carmaker's nights is about 3 TB on each broker, all of it scrubbed, refilled and backed up. Moving it means dropping the only copies of data that cannot be replaced,
and a study has 100,000 runs, so nothing may be kept for each. [The manual](../docs/archive.md) has the rules and the format.

## Options

Those that we rejected were rejected on paper.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What moves | **A whole batch,** by one entry of about 200 bytes. Its logs then go as a deleted batch's do, so the log needed no change. The price: one run that never ends keeps its batch on the brokers. | Each run: 100,000 entries and as many marks of deletion, with shared tables counted by their users. |
| Files | **ZIP files of 1 MiB, named by their SHA-256,** and an index that the directory names. Statuses, jobs and rows lie apart, so a status reads no rows. | A file a run: 100,000 requests for one status. One large file read by ranges: a checksum for each range, and all of it rewritten to delete a run. SQLite, as in backups: it cannot be read from S3. |
| Rows | **The log's blocks, unchanged.** A test reads them with NumPy from the manual's three sentences. | Parquet: brokers would convert both ways, on the only copy. |
| Who writes | **The broker that the batch's id falls to.** Two that overlap write the same names, so there is no lease. | The directory's master, which admission already loads. |
| Who reads back | **A majority of the cluster's machines,** for each file. | A majority of each log's machines, as first planned. A file holds many logs, and any broker serves it. With as many machines as replicas the two agree. |
| Figures | **Worked out when the rows expire,** and stored in their place. | At sealing: a judge's trouble would hold up every batch. |
| Clean-up | **A file goes only if it holds what was deleted.** | Removing whatever the directory does not name. After a restore, that is every newer batch. |

## Restores

This is the first design, which lost data. [The present one](archive-and-restores.md) has its own file.

These took most of the thought. A dropped log leaves the same mark as a deleted one, and after an override such a mark used to mean "delete the run again". With an archive, that would have wiped the only copy.

| After a restore | What happens |
| --- | --- |
| The directory has forgotten a seal, and a broker has the marks | The batch's folder is listed, and its index is taken again. While the archive is down, nothing is decided, and the override is not settled. |
| It has forgotten a seal, and no disk has a run | The run ends as lost, and is then found the same way. |
| It names an index that a later deletion replaced | The newer index is taken, and that run is deleted again. |
| It has never heard of a batch | The files stay. Nothing takes them in. |

A deletion that was only inferred removes no file, and nor does a seal that was found. Such a deletion is undone if the files turn up later ([1520](bugs/1520-empty-archive-at-an-override.md)).

## What we got wrong

- The first version lacked the second row above. It sealed the run as lost, beside its own rows.
- Each file was read back once, as it was written. One that vanished before the end of a long sealing went unnoticed, so the folder is now listed once more. At first that only refused, and so never rewrote a batch that one archive had lost. It now copies.
- A read that met damage told nobody, and each sample listed its whole batch. Now any read makes a file a suspect, which that broker mends or reports.
- Dropping a batch's logs listed all its ids, which a starting broker would have done for years of studies at once. It now goes through the logs that it holds.

## Figures

By `python -m bench archive` at `d2f7550d` or shortly before: three brokers, four hosts and the client share 2 cores of a busy machine, with a local folder. Every row equalled the reference.

| Batch | Archived | From the first file | Brokers' CPU | Reading all rows: logs, archive |
| --- | --- | --- | --- | --- |
| 1,000 runs of 100 steps | 2.8 MB, 9 files | 0.4 s | 1.5 s | 2.3 s, 1.9 s |
| 3,000 of 100 | 8.4 MB, 23 files | 1.5 s | 2.5 s | 9.3 s, 6.7 s |
| 24 of 1,000,000 | 80 MB, 85 files | 1.2 s | 2.3 s | 1.7 s, 1.7 s |
| 400 of 180,000, twice | 565 MB, 566 files | 4.4 s, 4.4 s | 6.8 s, 7.4 s | 4.7 s, **6.9 s**; 4.7 s, **6.7 s** |
| 300 of 50,000, with its rerun going and each broker killed once | 120 MB, 123 files | 18 s | | 2.0 s, 1.5 s |

Large batches read about 45% slower, probably for the hashing and unzipping, which we did not profile. A sealing that is interrupted begins again, and a broker deals with one batch at a time.

A batch of 100,000, cancelled after some 200 had finished, took 21 s, for 432 files and an index of 52 kB. Its summary was immediate, and all its statuses took 6 s. No batch of 100,000 *finished* runs was archived.

## Evidence

`sim.archive` mixes archives that are down, slow, full or garbling with crashes, pauses, cuts, deletions, restores and write-offs. 360 seeds passed, and it catches four planted bugs.

By hand, on fleets, with every row checked: a stopped seaweedfs, a flipped bit in it, a full tmpfs, and a restore to before a run's deletion. The stored fleets of 0.4.0 and 0.5.0 pass their tests once they are archived.

A tester then used fleets with a folder and seaweedfs together, and a deployment of 0.5.0 whose archive was added and replaced. They met a hung server, a full disk, other files damaged in each archive, one file damaged in both,
kills of all brokers during a sealing and a deletion, three restores (one from backups of different times), and both retentions against `keep`. Every row that was served equalled the reference.
Reports were unchanged, and a loop reused 398 of 400 archived rows.
