# 8. Restored brokers passed for current

## How it showed

All three brokers got their `data` back from a backup while the hosts were cut off. They showed `up`, a run's `saved_step` fell by 500, and a
finished run was unknown. With the credentials folders restored too, a revoked member fetched results.
Found by the directed tests of 0.4.0.

## Cause

Only hosts knew, and a broker that started without a witness waited 2.5 s for them. It took silence for consent. Reading found four more:
hosts kept their receipts in `data`, which may be emptied; they dropped every error about that file; restored brokers reused a lost epoch once in
16,384 times; and a machine restored with its memory has a witness for its old disk.

## Fix

| Case | Evidence now |
| --- | --- |
| `data` restored | A count of commits beside the credentials (`broker/commit_count.py`). It goes on from the higher of the two counts, or the store that was replaced could come back unnoticed. |
| Whole machines | Brokers are in doubt until somebody vouches (`broker/probation.py`). [The options](../doubt.md). |
| No host heard of the lost batch | The client keeps a receipt, and shows it. |
| A host's `data` emptied | Receipts lie beside its credentials. It does not dial until it has read them, and logs and retries a failed write. |
| An epoch reused | A receipt has a hash of the directory's record. Runs need none: their rows come out the same, and their cancellations are in the directory. |
| One machine restored with its memory | Peers echo the commits that they heard it claim, and it merges. |

## Cost

One unsynced write of 20 bytes for each commit, and two integers in each envelope. A client writes a small file when the directory has grown since
its last call. After most brokers reboot, customers wait for most hosts: as long as the hosts are away, or until an operator vouches. With
the hosts up it is about as long as the old fixed wait.

## Tests

`tests/promises/test_restores.py` (real fleets), `tests/broker/restore/test_startup_check.py` and `tests/log/test_restores.py`.

## What failed on the way

- The first echo compared with the broker's present count. A restored broker makes commits as it starts, so it could pass a small gap. It now
  claims new commits only to peers that it hears, and compares with what it has claimed.
- On paper, a process that resumes from a memory image would have had its envelopes dropped as late until its serials caught up. It takes a new boot number.

## What is left

- If most machines resume from memory images and no host or client reaches them, their state is that of a cluster whose hosts were cut off.
- A lone machine restored with its memory is missed if the only peer that it reaches has restarted since, or was cut off from it when it made the lost commits.
- A loss in the last moment before every broker died may be on no host's receipt. The client that was answered has one.
