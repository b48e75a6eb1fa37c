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
The leases' listings come down the link, and grow with the square of the uploaders: 0.6 MB in 91 s for four. Forty are tested
only on a fake clock.

### The share that seemed too high

Snapshots once seemed to take up to 10.8% of the link. That figure was one fleet's uploads less those of another fleet
without snapshots. Headers, bursts and the leases were all suspected. So `bench/recovery.py snapshots` now counts the bytes
in front of the S3 server. With the code unchanged, 24 packs then took at most 9.21% over any 30 s, and 9.47% over any 10 s.

**The subtraction was wrong**, as two fleets do not send the same steps. Their pace differs, and every move sends its
replayed rows up the link. In one pair on a saturated machine (`--seed 9432`), with 22 and 13 units moved, the steps'
worst 30 s took 10.5% and 7.7% of the link, while the vault never got more than 9.2%.

Looking for it did find a real excess elsewhere. Only uploads were charged, with 1.5 kB for "their part" of the tidying.
A small snapshot needs a listing and a deletion too, 1.9 kB of headers in all. On a link so thin that small snapshots fill
the share, they took 11.4% (`bench/vault.py`, last row). Now every call is charged, and they take 4.6%: 1.5 kB a request
leaves room for TLS and packet headers, which the relay does not count.

## Restoring

A host with four packs took 15.9 s to replace from snapshots, and 20 s by replay. The parts:

| | Seconds |
| --- | --- |
| Waiting until the host counts as dead | 4 |
| Fetching 200 MB, at nine tenths of the link or more | 8.3 to 9.0 |
| Replaying, at the model's own 55 to 67 µs a step: 32,000 steps, or all 150,000 | 2, or 8 to 10 |

Nothing was slow for its kind, so each part had to be overlapped or avoided. Three designs were built, and two were then
switched off in turn (`crew._STANDBY_FROM_S`, `snapshotting._ORIGIN_FROM_BYTES`). Each row is one run of
`python bench/recovery.py heavy --no-scouts --runs 4 --together --round-trip-ms 150 --seed 9402`, under varying other load:

| | Median | Worst | Status expected, worst | Steps replayed: median, most |
| --- | --- | --- | --- | --- |
| `e37d0de` | 14.3 s | 14.7 s | 15.6 s | 32,150, 39,550 |
| All three | 7.1 s | 7.4 s | 7.7 s | 15,400, 25,300 |
| Without the standby | 9.2 s | 9.8 s | | 20,150, 29,100 |
| Without the origin | 11.1 s | 13.3 s | | 26,000, 150,899 |

With 24 runs on a saturated machine (`heavy --no-scouts --seed 9431`), old and new side by side, a host's worst pack took
17.9 s (of five) and 13.2 s (of seven). A repeated comparison on a quiet machine gave no figure: four fleets at once
were stopped by a time limit of 260 s, in old and new alike.

**A standby on suspicion.** A shorter `DEAD_S` would rebuild units whose connection had only dropped. But the work can begin
before the verdict, as a move's successor that may not take over. It is the only design here that helps a replay from step 0.
A false alarm costs a fork and under 3 s of work, so only groups that take over 2 s get one, and only while another host of
the supplier is still heard. Three traps showed on reading it through, and each has a test in `tests/master/test_standby.py`:
a standby that diverges must not fail a run that has lost nothing; a host that declines it must not be shunned when the
real rebuild comes; and a host that restarts is heard from again, but has lost its copies.

**The origin.** Two thirds of a pack never change after initialisation, which every new copy repeats anyway. So it saves
its state at step 0, and takes from there each chunk whose hash the manifest names: 3.9 s in place of 9.0. The vault's format
is the same, and a model whose state at step 0 differs between processes only fetches more.

**Writing at its turn.** All four packs used to be written when due, and then aged in the host's queue. The first snapshot
also counted only its own fetch as its price. Now it counts the host's others too, which is why one pack in the last row had none.

| Not built | Why |
| --- | --- |
| Not uploading the origin's chunks either | A first snapshot would take 7 s of the share, not 21. But a state with one pointer in its constant part could then never be restored, and nobody would learn of it before a death. |
| Racing a replay against the fetch | It can gain at most the fetch, now under 4 s. It needs either twice the memory, or a restore into a model that has stepped, which no qualification covers. |
| Spreading the packs over more heirs | Placement does that already. They share one link, and each replay is one thread. |
| A quicker replay | By replay alone four packs took 10.6 s (`--replay --seed 9403`), and 152,000 steps of the model at 55 µs or more are over 8 s of that. |
| A second copy that always follows | It would leave only the 4 s, for twice the supplier's CPU and memory all night. |

A local chunk cache was not built either. The host that takes over has never run the group, so its cache is cold; it would help
only when a worker crashes and is rebuilt in place. Prefetching to a standby host would send every upload over the
link a second time, halving the snapshots that the share allows, and needs to know the successor beforehand. Sharing chunks between runs
of one model would help only where their constant parts are equal, and would give up per-group clean-up.

### When no snapshot is there

`heavy --no-scouts` with 24 runs took 17.8 s. We suspected that replays wait behind other hosts, since niceness counts only within a session.
`experiments/replay_trace.py` gives each replay's time, in seconds. Every replay began 1.3 to 1.5 s after the death, and went from step 0.

| Machine | A step | On a core | Waiting for one | Worst pause | Status expected |
| --- | --- | --- | --- | --- | --- |
| 16 quiet cores, `46659de` | 87 µs | 12.2 to 13.3 | 0.5 to 0.7 | 15.7 | 15.4 |
| The same while other tenants contended, `45662ba` | 96 µs | 14.5 to 14.8 | 7.0 to 9.4 | 27.9 | 16.4 |
| 8 runs on 5 cores, with one heir | 72 µs | 6.9 to 9.7 | 4.3 to 6.5 | 18.0 | 13.2 |
| That with [nice hosts](takeover.md), which lost elsewhere | 74 µs | 6.7 to 8.5 | 4.0 to 4.5 | 15.1 | 13.5 |

So the guess holds only where cores are short. Otherwise it is the model's own 150,000 steps, and only a snapshot would help. These runs reach that step in
100 s, in which the share carries five of the 24 packs. Leaving out the origin's chunks would make that about 14, and the worst pause would stay.
This is the case in which the share wins, and nothing was changed.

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

## The rules in full

A snapshot is due once replaying the steps since the last would take a tenth of `recovery_target_s`, counting the wait for a
core. A group gets none while a replay from step 0 would be quicker than fetching it. Writing them takes at most 2% of its time. One is uploaded once its step is saved,
and can be restored once 64 more are.

All a supplier's hosts together upload at most `upload_share` of `link_mbit_s`, averaged over some seconds. They divide that
through leases in the vault. Downloads are not limited.

A state of up to 512 KiB is one object. Of a larger one, only the words that have changed are sent. Its chunks are sent instead if
those are many, and also after every 64 such snapshots, to bound what a restore must fetch. The host keeps the last state in its `data`, and for a group of 16 MiB
or more the one at step 0, whose chunks a restore need not fetch. Objects are compressed with zstd, carry a SHA-256, and are named by hashes.

The newest two of each group are kept until the run ends, and orphans for three days. Objects are not encrypted: use the file
system's or the bucket's encryption. Turn the bucket's versioning off, or deleted snapshots stay in it.

The vault is only storage. A host follows no link in it, and loads nothing from it without proof:

| Object | Proof | Without it |
| --- | --- | --- |
| A snapshot | It is signed, for this run, group and step, by a host of the same supplier that has not been revoked. | An older one is used, or else replay. Releases before 0.5.0 signed none. |
| A build | It has the SHA-256 that an unfinished run pins, which the brokers took from an offer by one of the supplier's hosts. | It is not unpacked. The run stalls, and the host's log names the version whose file must be put back. |
| A build's terms | They are signed by a host of the same supplier. | Only those that the brokers have [recorded](../docs/supplier.md#closing-and-reopening) hold, as they always do. With none there, it is served only while it is some host's file. |

Hosts that have a pinned build look each minute that the vault has it too. Once its file has been replaced, they read that copy back, and
upload another if it is damaged.
