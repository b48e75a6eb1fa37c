# Trial restores: a cluster that serves believes no copy of itself

*Overrides, write-offs, generations and twins are gone since 0.7.0: see [never continued](never-continued.md).*

The manual invites operators to try their backups in other folders. The archive was guarded against such a copy, and the cluster was not. A copy has the real brokers' names and keys, so
its links ([2580](bugs/2580-a-trial-restore-takes-over-the-real-cluster.md)), receipts and write-off notices ([2581](bugs/2581-a-trials-receipts-halt-the-real-cluster.md)) were all genuine.

## The rule

A broker's **home** stands for its machine and its data folder, as in the archive's mark. Each broker stores where it last heard each other one, and since when. Receipts and notices name their
signer's home and the time. The signer is a **twin**, and is not believed, if all of these hold:

- It signed in another home, after the broker of that name had come to its present one.
- That broker is heard now. For a name that the cluster does not have, all its brokers are.
- The cluster has served since before the signing: some broker has always been in no doubt. A broker that restarts takes that time from those that vouch for it.

Restored brokers begin in doubt, so all that was signed before their restore counts, as before. So does the word of a broker that is out of touch, and all that was signed in the same home.
A client is told to drop a twin's receipt, and a client or host its notices. Otherwise they would halt the cluster after its next power cut, and the party would shun sound brokers for good.
Only a broker that no notice names can say so, as no other gets a Proof.

A site that is cut off can run on while the operator really restores the cluster elsewhere. To that site, the new cluster is a trial. The hosts know better: once most known hosts have shown a twin's receipts, those count.

Links follow the same rule. While a broker is heard, no other process of its name may dial in, even from a cloned machine. While it is not, as when it is stopped for a backup, a cluster that serves
takes no call from a home that is new since it began to serve. A broker that has really moved gets its link by being dialled, at the address that the operator gave.
A broker in doubt puts such calls off for 3 s, in which it reaches the peers that it knows. Hosts cannot end its doubt meanwhile, as the caller may have a newer disk.

## Options

| Option | Why not |
| --- | --- |
| Ignore receipts of a generation that the brokers never had | That is just what brokers see that were restored from before a real override. And a trial that is only vouched for begins no generation. |
| No store supersedes one that serves | The trial's generation is open when it reaches the real broker, so that joins it first. Nor does it help against notices. |
| Dial the file's addresses before the directory's | The file has only the founders. |
| Clients keep receipts by the addresses that gave them | It needs no clock, but hides a real restore at other addresses, and does nothing for hosts and brokers. |
| Refuse only a name that is heard | Our first idea. A trial dials every second, so the next restart of a real broker lets it in. |
| A `trial = true` in `broker.toml` | Forgetting it would be as bad as before. |

## Cost

A receipt and a notice grow by about 35 bytes. The ledger gains a field, and is written when a home changes. A broker on a new machine that its peers cannot dial no longer joins a serving cluster by dialling out,
and a new one does not before `broker add`. Its log says so. The times come from different machines' clocks: a receipt from before a move is taken for a twin's if the old machine's clock was ahead by more than the move took.

## What is left

[2780](bugs/2780-a-trial-is-believed-by-a-cluster-that-was-not-whole.md): a cluster that was not whole cannot tell a trial from its own past.
