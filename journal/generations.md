# Generations of stores

*Overrides, write-offs, generations and twins are gone since 0.7.0: see [never continued](never-continued.md).*

## The problem

A restore undoes part of a cluster's history, but disks and backups from that part still exist. Each kind of thing that such a store can say had become a bug with a rule of its own:
deletions and ends ([394](bugs/394-a-backup-spread-an-undone-deletion.md)), removals ([402](bugs/402-a-backup-revived-an-undone-removal.md)), moves ([643](bugs/643-a-backups-moves-cost-sound-copies.md)) and incarnations (646).
Write-offs (652) and batches (653) were still open. The list had no end in sight.

## Options

| Option | Outcome |
| --- | --- |
| Two more rules | Rejected: the rule for moves already needed a sentence that no newcomer could read. |
| Set a store aside as soon as a peer has accepted more losses | Rejected on paper. The broker that was down for the override may hold the best copy. |
| Use the count of acceptances as the generation | Rejected. Two restores of the same backups both reach 1. |
| Set it aside, and never read it again | The simulator loses finished runs: with one replica, or a restored majority, an older backup has their last copies. 394 had rejected setting aside for that reason. |
| Keep it out until the others prove that they hold every log, and otherwise let it in | Rejected on paper. Letting it in needs all the old rules again. |
| **Set it aside once the generation is closed, and copy records from it for logs that are left empty** | Chosen. |

A generation is a number and 24 random bytes, of which 16 come fresh from the kernel, since a machine that is restored with its memory repeats a seeded generator.
It is closed by the directory's entry that says that every broker has told what it holds, and only once each has it on disk. So a broker that lags or is down never loses its store.

Copying takes a run's job, rows and end as new records. Those are true in every history that has the run, but for a cancellation, which is taken only if the directory has it.

A write-off begins a generation only if it puts the directory at risk. Any other undoes no deletion or removal, and a newer disk must still be able to win after it (404).

## What generations alone did not mend

- Every override also writes off the brokers that were removed, and signed notices of that lie beside everyone's credentials, out of any restore's reach. Notices now name only brokers that an operator named.
- An empty store that has merged from an undone one carries its claims. So a store counts as blank, and may join any generation, only while it has heard from none but blank ones.
- An undone store may have all its peers as removed, and admit none. So the greeting carries the generation too.

## What we got wrong

- The override first named every broker that had a store set aside. A test with backups that were merely behind showed that as a false alarm. It now compares their directories with the best.
- Copying was first tried only for an empty log. A master that died after the job left a finished run to be computed again, by models that may be gone. Any master now goes on with a log that is the start of such a copy.
- We first let the higher number always win. If whole machines are restored twice and no receipt tells of the first time, the undone history can have the higher one.
  Yielding only to one that serves, or to a number that the broker knew, still left [761](bugs/761-an-undone-generation-with-a-higher-number.md).

## Parted histories

Bugs [760](bugs/760-a-rebuilt-site-founds-a-second-directory.md) and 761 are one kind: two histories, neither the other's past, and a rule that picks one by a number.

| Option | Outcome |
| --- | --- |
| A founding token from `deploy`, used up at the first start | Rejected on paper. A site is rebuilt from the deployment's folder, which has the token again. |
| `convoy broker found` | It closes 760 but not 761, and every script that deploys would need it. |
| Number generations by the wall clock | Rejected: no other guarantee rests on a clock, and restored machines have the worst ones. |
| Always ask the operator | One old backup beside a sound cluster would then cost its spare replica until somebody looks. |
| **Ask, unless a store that may be restored meets a cluster that serves** | Chosen. |

A founding is known by the epoch of the directory's first record, which now has 30 random bits. Stores of 0.5.0 have 14, so nothing is migrated.
"Serves" includes having been vouched for. So receipts now name their generation, and a host vouches only for the history of its newest one.
While a parted broker is up no host vouches at all, and while one serves, both sides stay in doubt.

The choice is not stored. The broker that takes it tells its peers for 2 s, and those that have parted from the named broker set their stores aside. One that was down is judged when it comes back.
At first the losers that restarted soonest caught their old history's halt from the one that was still telling the others. A new store now ignores such a broker.

It costs one case its self-repair: a broker that ran on in an undone history, and is added again on that disk, waits for `--keep`.

## Cost

After an accepted loss, every older backup is refilled in full, and its file takes room until an operator removes it. Heartbeats carry about 30 bytes for each generation.
While any broker has such a file, a takeover first asks it one question. The rules for undone deletions, moves, removals and incarnations are gone, but the source has grown, mostly by the copying.

Stores of 0.5.0 only counted acceptances, so two of its histories with one count, or one that only a write-off undid, cannot be told apart.

## Evidence

`undo_time` in `sim.operations` restores all brokers once or twice, past removals, additions and deletions. It then adds undone brokers again on their disks, and gives others stores from any of those times.
It fails if generations are never closed, and if stores that were set aside are never read. `sim.disaster` ends by putting in a disk from before the disaster.
All of 180 seeds of that act alone passed, as did 200 new seeds of `sim.disaster`.

## The rules in full

Suppose that all brokers go back to Monday's backups on Friday. A backup from Wednesday then holds deletions, removals and moves that never happened.
So an accepted loss begins a new **generation**, as does a write-off that puts the directory at risk. Every store records its generations.

1. At first any store may join the new generation, and counts when the best copies are chosen. A broker that is down is waited for.
2. Once every broker has joined and said what it holds, the generation is closed.
3. A store that turns up later is believed in nothing. Its broker renames it to `undone.sqlite` (then `undone-2.sqlite`, and so on), and goes on with an empty one, which the peers fill.

If that leaves a log short of a majority, the brokers halt, as with any empty stores. Once that loss is accepted, a run that no broker holds
is copied from a store that was set aside, so an older backup still saves its runs. No broker removes such a file. Do that yourself, once `convoy broker list` shows every broker `up`.
If its disk has no room for both, move the file to another, and leave a symbolic link.

Two histories have **parted** if each has a generation that the other missed, or each was founded by itself. Their brokers ignore each other.
A store that started without a witness yields to a cluster that serves and has closed a generation without it. So does a founding that nobody has used (760). Otherwise [you choose](../docs/operating.md#backup-and-restore).
