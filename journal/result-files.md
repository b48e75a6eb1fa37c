# Result files and their digest

**Parquet encoding.** One thermal vehicle, 180,001 rows of 30 Float64 columns, 43.2 MB raw, written by pyarrow 27:

| Settings | CPU | File |
| --- | --- | --- |
| pyarrow's defaults: dictionaries and snappy | 0.43 s | 44.4 MB |
| zstd, no dictionaries | 0.11 s | 33.5 MB |
| zstd, byte-stream split | 0.08 s | 24.5 MB |

The defaults make the file larger than the raw values, since simulated signals hardly ever repeat. The last is used;
DuckDB reads it in the tests.

**Memory.** Peak memory of writing 30 columns of random numbers, for 180,000, 900,000 and 2,700,000 rows: Parquet 133,
150 and 166 MB; MDF4 247, 263 and 262 MB; CSV 119 and 133 MB (the longest was not run).

For 0.7.0 the manual says again that memory hardly grows with the rows. That had been left out of 0.6.0's, and we found no record of why, so we measured it
with [export_memory.py](experiments/export_memory.py), once each. Ten times the rows cost at most a fifth more, so no code changed.

| Peak, MB | 30 columns: 180,000 rows | 1,800,000 | 400 columns: 20,000 rows | 180,000 |
| --- | --- | --- | --- | --- |
| Parquet | 157 | 189 | 171 | 181 |
| MDF4 | 283 | 316 | 302 | 319 |
| CSV | 141 | 158 | 177 | 178 |

**The digest.** Hashing saved rows as they lie would be simplest, but their layout depends on how units are grouped, on
signals that are connected but not kept, and on the room that a host gives to text. The same values would then have
different digests on a cluster and in the reference. So each column is hashed apart, in its own type and without
padding, and the digest is the hash of those hashes. It is computed from the very batches that are written.

**CSV.** Two wishes conflict: values must round-trip, and a model's text must not run as a spreadsheet formula. Putting
`'` before dangerous text loses information unless `'=x` is escaped too, so it is, and the rule can be undone. A Float32
is written with the digits of its value as a Float64: its own shortest digits give another number to a reader that
parses doubles. The manifest lies beside the file, since CSV has no comments that all readers skip.

**The reference runs in a child process** that pipes its rows to the same writers. In one process, a model's `printf`
would spoil `--json`, a crash would end the other scenarios and leave a half-written file, and a library's globals would
reach the next scenario.

**Comparing a night.** `compare` of 12 full runs took 3.1 s and 665 MB. It built Arrow columns and digests for rows that are nearly
always equal, so it now compares saved rows first. Three fifths of what remained was unshuffling, which held the GIL and which `-O2`
had not unrolled (0.86 GB/s, then 2.2). 40 runs now take 2.1 s and 171 MB.

That still fetched both nights, 20 GB, to find that nothing differs.

| Option | |
| --- | --- |
| Keep a digest in each run's END | Not built. A new master would have to read the whole log again to continue it, and stored runs have none. |
| Compare the stored records' checksums | Not built. Where a record ends depends on timing, so equal runs have unequal records. |
| **A broker hashes a range of unpacked rows on request** | Chosen. The first range is short, as runs that differ mostly do so at once. |

A digest only ever shortens the way to "equal": SHA-256 of both sides, over the same steps, with the same columns in the same cells. If they
differ, or a broker of 0.2.0 answers with a page, the rows are fetched as before.

| Over loopback | Fetching | Digests |
| --- | --- | --- |
| 8 full night vehicles, 12 brokers, three runs each | 0.88 to 0.94 s, 221 MB received | 0.28 to 0.34 s, 0.9 MB |
| 40 open loops that compress very well, 3 brokers, one run each | 1.25 s, 173 MB of memory | 1.85 s, 83 MB |

So it loses where the link is free and the brokers are few, and it moves the unpacking onto brokers. They do it in slices, between steps.

**Wide Parquet files.** Memory grew with the length of a wide run, though rows were streamed. Each 16 MB batch became a row group, of 209 rows
at 10,000 columns, and the writer keeps a record for every column of every group until it writes the footer.

| Option | |
| --- | --- |
| Taller groups, held in memory | Not built. 2,000 rows of 10,000 columns take 160 MB, and the footer would still grow at a tenth of the rate. |
| Write a column at a time | pyarrow has no such call. |
| **Lay a tall group out in a scratch file, and map it** | Chosen. Mapped pages count as the process's memory, so they are given back as the writer gets on. |

With 10,000 columns, the peak is now 244 MB for 2,000 rows and 260 MB for 12,000. The footer still grows, by one group for each 2 GB of values.
A batch also has at least 256 rows, since each costs time for every column. Four times the rows took 3.3 to 3.5 times as long in the three
formats, and four times the columns 3.4 to 3.8 times (one run each, with the models' own time).

**A batch as one table** is a file of its own. Putting the run's name into each run's file would have changed the columns that programs rely on.

## Folders and batches' tables in full

A run's file has the run's name. Past 180 bytes that is cut, and unsafe characters become `_`. It then gets `~` and a hash.

| The folder holds | What happens |
| --- | --- |
| The same run, the like-named run of another batch, or a file with no manifest | It is replaced. |
| Another run under that file name, in any letter case, or a batch's table | It stays, and the new file gets `~2`, `~3` and so on. So do names that a batch repeats. |
| More like-named runs of other batches than are being written | The export is refused, as nothing says which to replace. |
| An earlier file in the place of a run that cannot be written | It is renamed to `_NAME.csv.stale` or the like. So is a batch's table, if no run can be written. |

- A signal whose type, shape, unit or items differ between the runs is refused.
- A setting in [several units](../docs/verdicts.md#the-report) is headed `NAME [unit]`, and one named like a signal `NAME (setting)`.
- An enumeration's setting shows its items if the models number them differently.
