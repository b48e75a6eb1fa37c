# Years of ended runs

**The problem.** A broker kept the head of every log in memory, and told its peers of every one after a reboot. After 300,000 ended runs, a reboot of three brokers took 44 s and 1.7 GB, and a submission failed meanwhile.
The scrub began again at each start, so on a large store it might never reach the last log (bug 2343). Nothing warned before the disks were full.

## Options

The cost is in the heads, about 1.2 kB each, and in the work that goes through all of them. Records were already read on demand. Only the last option was built, so the others' figures are from earlier measurements, or reasoned.

| Option | Verdict |
| --- | --- |
| Seal an ended batch into a few files on the brokers' disks, in the archive's format | This was the plan. It copies every byte ([4.4 s for 565 MB](archive.md), and a night is up to 40 GB), and needs that room twice for a while. The files would need their own replicas, repair, moves, deletion of one run, and a place in `recover`. Each is a new way to lose a row. |
| Keep those files as the records of one more log | Repair and moves come free. It still copies every byte, and deleting one run rewrites its batch. |
| Smaller heads in memory | Perhaps a tenth of the memory. It still grows, and so does the merge. |
| **Leave everything where it is, and read heads on demand** | No record or head moves, and the store's format stays. Repair, deletion, the archive, backups and `recover` read what they read before. |

## The rule

A log *rests* once every member holds its end. It is then put on a **shelf**, which has one bit for each of up to 1,024 logs of one batch that have the same brokers. Any change takes a log off its shelf, in the commit that holds the change.

- **Shelves are only an index.** Each commit stamps them. If the stamp is old, a row is damaged or the counts do not add up, the start reads every head as it used to, and makes them anew. That is also all there is to the upgrade, so no crash can interrupt one.
- **A missing head cannot pass for a log that never was,** as its bit says otherwise. The broker then reopens its store, finds it incomplete, and merges like one with an old disk. A start used to find that. Now the scrub or a reader does.
- **A merge compares digests of shelves,** and leaves out those that are equal. A broker that knows it has forgotten sends none, since it judges by every log's members whether a majority has.
- **An answer comes in pages** of 1,000 logs a tick. As one message it would have passed the link's limit at about 1.5 million logs, by its size, and an emptied broker could never have returned.
- **Chores ask shelves first.** The audit of placement, the sweep for orphans and the search for losses look at a shelf's logs only if its batch or its members give a reason.
- **The scrub notes its place** in the ledger once a minute.

## Figures

`python -m bench years`, with three brokers. One real night of 400 tiny runs is copied under new ids. A time is from the start until all brokers are up and a new run has finished. Twenty old results were checked each time.

At 100,000 runs, old and new alternately, three times each, on a quiet machine with 32 cores:

| | `232cc7e7` | `1b9bb888` |
| --- | --- | --- |
| One restarts | 2.5 to 3.5 s | 1.6 to 2.3 s |
| One reboots | 5.5 to 5.6 s | 1.8 to 2.3 s |
| All reboot | 11.1 to 12.6 s | 4.0 to 4.2 s |
| Peak memory then | 394 to 515 MB | 82 to 83 MB |
| Cores when idle afterwards | 0.17 to 0.21 | 0.05 |
| The first start on such a store | 3.6 to 4.3 s | **4.8 to 6.6 s**, as it writes the index |

At `7afa52c6`, three times each, on three cores of a busy machine:

| Ended runs | 10,000 | 1,000,000 |
| --- | --- | --- |
| The store | 67 MB | 6.7 GB |
| One restarts | 1.9 to 2.2 s | 2.1 to 2.5 s |
| One reboots | 1.8 to 2.7 s | 2.3 to 2.8 s |
| All reboot | 4.6 to 4.9 s | 4.8 to 4.9 s |
| Peak memory then | 80 MB | 92 MB |
| The first start, once | 2.9 s; 103 MB | **67 s; 1,248 MB** |

Since [5450](bugs/5450-a-bad-page-of-heads.md), a start also checks the pages of the heads, which adds 0.3 s at a million.

The first start shelves 4,000 logs a second while it serves. Python keeps that memory until the next restart. The store was in the page cache throughout.

## Wrong guesses

- **That the heads were all.** With shelves alone, an idle broker used 0.25 cores after a reboot at 100,000. The directory's master was asking every broker about every log, to find any that nobody had. Leaving out what lies on its own shelves gave 0.05.
- **That replaying the directory costs nothing by the run.** A start kept every admission until it had read the last. For ten batches of 100,000 that took 451 MB and 8.3 s of CPU. Without them it takes 12 MB and 4.9 s (once each, in the simulator's broker).
- **That copies of today's night stand for old ones.** A reboot of all at a million first took 8.1 to 9.3 s. Each start looks at the last three days' runs for checks to judge. With the copies dated a month ago it took the 4.9 s above. The machine's load differed too, so that cause is likely and not proven.

## Random histories

`python -m sim.years` is the log's simulator with many short logs, shelves of eight, pages of two, and no cache. It also derives each stored shelf from its heads twice a second. Of seeds 100 to 399, none broke safety.
Two left a log without a master, after a broker was lost for good among repeated power cuts (bug 4622). Seed 114 does the same at `232cc7e7`, and seed 284 with shelving switched off.
Seed 114 is the story's own fault: its operator vouches only for a broker that seems to need it, and the log settles once all are vouched for, as `convoy broker vouch` does.
Seed 284 is real, and is the bug's test. A member has heard of a record that only the lost broker had. Vouching would let it vote without that record, but not while its disk counts as being refilled, which this one still does though it never lost anything.

## The warning

A submission divides the room that it leaves by what the last week's batches took each day, and warns below 14 nights. Archived and deleted batches do not count, and it is silent if the retention will free room in time. Sizes are before compression, so it warns early.

## What is left

- An emptied broker wakes every log at once, and refills a few hundred a second (bug 4620). At 20,000 it took 53 s and 180 MB, before and after (once each). It was not tried at a million.
- The directory has no snapshot. A batch costs about 5 kB of memory, and a run that had to wait 5 µs of each start (bug 4621). So a million batches of one run would still be slow.
- With more brokers than replicas, a start still looks up the members of each run that lies elsewhere, and the search for losses asks about those. Both work in the background. Neither was timed.
- A log that has moved off a broker is told of in each merge between the two sides, as their shelves differ.
- A receipt names other suppliers' runs by masks. Of shelved logs, only those of the newest batches, up to 10,000 runs, are now unmasked. A host's own runs are named openly, and are checked at any age.
