# Two ways in which an operator was left stuck

*Overrides, write-offs, generations and twins are gone since 0.7.0: see [never continued](never-continued.md).*

## Deleting needs a write

A broker whose write failed passed for dead. With a majority in that state the directory could not save a deletion, the
one thing that makes room.

| Option | Why not, or why |
| --- | --- |
| A ballast file, freed on the first failed write | The runs fill it again at once. And a deleted log's pages stay inside SQLite's file, so the ballast could never be made again. |
| Masters stop appending rows once a majority is nearly full | The first broker to fill goes on taking rows until its write fails. It then hears of no deletion, and is stuck for good. Stopping at the first would let one disk stall the runs. |
| **A nearly full broker passes for dead in every log but the directory** | Chosen. It reuses the paths of a dead peer, and is one more fault in both simulators. |

"Nearly full" counts the store's unused pages, so a deletion ends it. The ballast stays for the other case, in which
something else fills the disk. It has no name, so it is in no copy of the data folder and is free again at a restart.

What failed: a reserve of 8 MiB, on a 256 MiB tmpfs that another file had filled. The broker took the deletion and was
soon in trouble again; the likely cause is that SQLite had up to 16 MiB to copy from its write-ahead log. With 32 MiB it went on.

Reading the docs again showed one more dead end. Two batches that are submitted together can overfill the disks, and then no
run ends, none can be cancelled, and `delete` took only ended ones. It now takes runs that wait for a full disk.

## A written-off majority comes back

To two brokers that hear no third, being written off looks just like the third being dead, so they cannot refuse by themselves.

| Option | Why not, or why |
| --- | --- |
| A restarted broker waits for all its peers | It gives up "one dead, and another restarts", and does nothing after a mere cut. |
| Names in the hosts' list of brokers | That list goes by the directory's index, which an override can set back and a second cluster can pass. Clients get no such list. |
| Hosts carry a signed notice to the written-off | Hosts stop dialling a broker once it is removed, so it would seldom arrive. Not built. |
| **Survivors tell every link, and each party keeps the names with its credentials** | Chosen. One piece of code serves hosts, clients and brokers, and it outlives an emptied data folder. |

The names first went in the handshake's challenge. That is limited to 4,096 bytes and is shown to strangers, so they now
follow the caller's proof. `docs/guarantees.md` says what remains.

## Which unended runs may be deleted

Any run whose status waited for a broker with a full disk could be deleted. A broker that could not hear the master also lists that
one as awaited, so it deleted a run that was saving on the other two. The simulator missed it, as it took every granted deletion
for right. Now most of the run's replicas must be full or say themselves that they wait for a full one, and the simulator
requires that a deleted run's log had stood still.
