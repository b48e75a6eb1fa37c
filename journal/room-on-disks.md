# Room on the brokers' disks

Admission counted a run's job and each row once. Three kinds of accepted batch then filled every broker's disk, which stops the cluster:
[drafts](bugs/5333-drafts-fill-the-brokers-disks.md), [short runs](bugs/5334-short-runs-store-more-than-is-counted.md) and [warnings](bugs/5335-drafted-warnings-grow-with-the-square.md).

## What a log holds

Bytes of data in the simulator, for runs of two steps. A store adds up to 256 for each record.

| Groups | Job | Places (records) | Exchange | Rows | End |
| --- | --- | --- | --- | --- | --- |
| 1 | 953 | 1,633 (4) | 103 | 73 | 620 |
| 3 | 2,072 | 3,284 (5) | 275 | 93 | 1,222 |
| 3, one seat | 2,072 | 4,074 (7) | 275 | 231 | 1,222 |
| 24 | 13,703 | 15,758 (5) | 1,999 | 255 | 3,837 |

Each save costs about 300 bytes more, however few rows it has.

## Drafts

| Option | Verdict |
| --- | --- |
| Count them only where they are expected | Admission cannot know. A model turns out to be open as it runs, a policy gains `seats` later, and any second copy can lag. |
| Remove a draft once its row is saved | A log has no holes: repairs, refills and `recover` all take a missing record for damage. And with one seat every draft exists before the first row is saved. |
| Save a row by naming its draft | It would halve the bytes, but change what every reader of rows, the archive and `recover` must understand. |
| **Count every row twice** | Chosen. The room is given back as the run saves its rows, so it costs only while a batch is under way. |

## What cannot be foreseen

Rows can be taken back and drafted again any number of times. A model that takes a second for each step gets a record for each row. Each fault adds a record of places, and each kept state a list of them all.

| Option | Verdict |
| --- | --- |
| Count a record for every step | 54 MB more for 180,000 steps, which almost no run needs. |
| Save a slow run more rarely, to fit | Its rows would reach the customer minutes late, with terabytes free. |
| **Count what is stored, and hold a run that has outgrown its room while the disks cannot keep their promises** | Chosen. |

A log's head counts its bytes, so a new master knows them. Such a run is held as a pause would hold it, and shows `stalled`, with the brokers' names. Runs within their room go on, and the brokers stay up.
We first held it only once the promises exceeded the free bytes. But a slow run's promise is a few kilobytes, so the disk would have been full first. It now leaves 32 MiB.
It is held only if most of its brokers are short, since one full disk must not stall a run.

The count leaves out what SQLite wastes when a record takes just over half a page. Packing and unused drafts' room usually cover that many times over.
