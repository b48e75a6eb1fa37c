# Snapshots and the vault

A host with four 50 MB packs must be replaced within 15 s behind a 200 Mbit/s link, while snapshots take a tenth of
that link. Thousands of other snapshots are a few hundred bytes. Hosts of one supplier cannot talk to each other,
a paused host may wake beside its successor, and the vault may be a plain folder, so there are no locks to lean on.

All figures are from one shared 32-core x86-64 machine.

## Chunking

`python bench/chunking.py`: MB uploaded for the second snapshot of a 50 MB state, counting 1.5 kB a request, and
the number of objects. The states are synthetic.

| Change | Fixed 16 KiB | Fixed 160 KiB | Fixed 1 MiB | Anchor | Gear hash |
| --- | --- | --- | --- | --- | --- |
| A third, in place | 18.2 (1,018) | 16.9 (102) | 16.8 (16) | 17.0 (105) | 16.9 (101) |
| A third, which also grows by 13 bytes | 54.7 (3,052) | 50.5 (306) | 50.1 (48) | **16.9** (103) | 16.9 (98) |
| The same, the rest being small integers in doubles | 27.2 (3,052) | 22.9 (306) | 22.5 (48) | 22.7 (165) | 22.7 (164) |
| 0.1% of the 4 KiB pages, scattered | 0.2 (12) | 1.8 (11) | 10.2 (10) | 2.1 (12) | 2.5 (11) |
| A third of the pages, scattered | 44.0 (2,456) | 50.5 (306) | 50.1 (48) | 50.5 (313) | 50.5 (310) |
| CPU ms to cut and hash | 45 | 41 | 41 | 76 | 373 (numpy) |

A group's snapshot is its units' states end to end, so one unit whose state changes length shifts all that follow, and
fixed chunks then triple the upload. A rolling hash cures that, but needs numpy or native code in the agent. The
chosen **anchor** cuts at the next occurrence of two fixed bytes, with `bytes.find`, and did as well.

It was expected to lose on data of low entropy, where the two bytes never occur and it falls back to fixed chunks. It
does find nothing to share there, but neither did the gear hash (a 16-bit one; a wider window was not tried), and such
data compresses instead. No chunk size helps against changes scattered everywhere.

## Cleaning without locks

Chunks named by their hash are the usual choice, and are unsafe here: a cleaner decides that a chunk is unused, is
paused, and deletes it after its successor has come to rely on it. Giving each host its own chunks is safe, but the
successor would then upload 200 MB again (91 s, against 34 s). Conditional deletes do not exist on a shared folder.

So a chunk is named after the upload that brought it, and no name is used twice. The manifest is written before the
chunks, and an empty mark after them. A writer borrows from an older snapshot only if that is still there once its
own manifest is. `tests/vault/test_series.py` interleaves three writers by seed, with long pauses. Each rule was taken
out in turn to see that the test needs it:

| Planted fault | Seeds that fail, of 60 |
| --- | --- |
| The writer does not look for the older snapshot again | 3 |
| The cleaner goes on when a listed manifest has vanished | 6 |
| The cleaner ignores unfinished uploads | 31 |

Deduplication also passes damage on: a rotten chunk in the unchanging part would spoil every later snapshot. A reader
that finds one deletes it, and a writer borrows only chunks that are listed.

## Dividing the link

| Option | Verdict |
| --- | --- |
| A fixed part for each host | Needs the number of hosts, and gives one busy host of 40 only 0.5 Mbit/s: 13 minutes for 50 MB. On paper only. |
| The brokers hand out the share | There is no one broker that could, and it would tie the vault to them. On paper only. |
| Leases in the vault | Chosen. |

Every 2 s an uploader renews its lease, lists the others and takes its weighted part. A newcomer that sees others waits
2 s, until every view without it has expired. Four hosts took 8.8% of the link and one took 8.1%
(`python bench/vault.py`); 5% of the share is held back for packet headers, and 1.5 kB is charged for each request.
The listings are not charged, and grow with the square of the uploaders: 0.6 MB in 91 s for four. Forty are tested
only on a fake clock.

## Restoring

Four 50 MB states came back in 8.3 s, at 97% of the link, with 24 requests in flight. That is the floor for a host
that holds none of the bytes, and leaves over 6 s of the 15 for noticing the death and replaying.

On a real fleet (once, under a load average of about 60, with a script that was not kept), a host with four `cells_heavy`
packs was killed, and all four runs were saving again after 13.3 s, each from a snapshot and 2,200 replayed steps. The
snapshots had to be forced with a tiny `recovery_target_s`: at 6 µs a step, replay alone would have been quicker.

A local chunk cache was not built. The host that takes over has never run the group, so its cache is cold; it would help
only when a worker crashes and is rebuilt in place. Prefetching to a standby host would send every upload over the
link a second time, halving the snapshots that the share allows, and needs to know the successor beforehand. Sharing chunks between runs
of one model would help only where their constant parts are equal, and would give up per-group clean-up.

## The S3 client

| | CPU to import and make a client | Memory |
| --- | --- | --- |
| boto3 1.45 | 0.25 to 0.31 s | 38 MiB |
| obstore 0.12 | 0.01 s | 7 MiB |

obstore, since a fleet has hundreds of agents. Its documentation lists instance and container credentials among its
sources, so the configuration refuses an S3 vault with no keys unless the owner asks for the machine's.

A hung NFS mount cannot be interrupted, and `ThreadPoolExecutor` joins its threads at exit. So each call gets a thread
that nobody waits for, and times out only if no other call has been answered either: a slow link is not a dead vault.

A false alarm: the first S3 test took 13 s. seaweedfs waits that long after its start before it gives a new bucket its
volumes.
