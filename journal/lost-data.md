# When more is lost than the log can bear

## The problem

The log is safe while at most a minority lacks data. Beyond that it went on without a word. With two emptied disks and a lagging
third, a run's saved step fell from 6,060 to 1,520, a finished batch vanished, and every broker showed `up`. A restore of every
broker let a revoked customer back in. The merge trusts its peers' memory, and two empty peers confirm each other.

## What counts as evidence

| Option | Outcome |
| --- | --- |
| Halt whenever a majority starts without a witness | Rejected: every power cut would need an operator. |
| Hosts keep each broker's count of commits | Rejected on paper. It is one number for all logs, but a late host cannot tell two disks lost at once from two lost a week apart. |
| Hosts keep saved steps and a digest of the directory | Rejected on paper: it needs a survey of masters for each dial, and misses an epoch that hosts have already fenced. |
| **Hosts keep signed log positions** | Chosen. A position is true for ever, so it can be checked at any time by one replica, and the log already had `known` for "saved, though not here". |
| **A merge counts the members that have forgotten** | Chosen too. It needs no host, and acts before the first election. It halts even if the third copy happens to be whole, since nothing can show that. |

Receipts are signed because a supplier could otherwise halt everyone. Signatures are checked only for receipts that have news, so a broker
that 256 hosts dial at once checks none. A sample of 32 runs is enough, as one loss halts all logs, and an old disk lacks the newest records.

The halt is for the whole cluster, and not for one log. A lost directory entry can concern any run or customer, and a frozen log lets
the operator put a better disk back before a stale copy wins a higher epoch.

Revocations also lie beside the credentials, so an override does not undo them. Carrying them in receipts was rejected: even hashed,
they would let a supplier test who has been revoked.

## What we got wrong

The simulator of disasters failed 4 of its first 200 seeds, and 30 of 800 after the first fixes.

- **Positions were not unique.** Restored brokers elect the next epoch again, and write other records at the lost positions. The stride
  of epochs now comes from the brokers' lives, so two histories meet once in 16,384 times. This one was found on paper.
- **An era began at the next election, whenever that was,** and so excused a loss long after a write-off. Masters now resign at once.
- **Accepting a loss cleared `known`.** The emptied founders of a log that had moved away then elected a master of an empty log beside
  the real one. Now `known` falls only to the best copy that a search of all former members finds.
- **A follower of the directory held the lost records, but could not stand,** and the log stalled with no reason given. It now stands.
- **A disk that was put back during the halt was outvoted** by two brokers that had merged before it came. All now merge again.
- **A former member refused every candidate** for a log whose later members had all lost it. It now asks again at an override.
- **A false alarm,** in 1 of 2,500 seeds with no loss: a founder told its peers that it had merged, and died before that was on its disk.

A real fleet on two busy cores showed one more. An override a second after the brokers' start came before their merges had ended, so they found
the same loss again, and halted again. The simulator of disasters always waits before it overrides. An override now waits up to 4 s for
those merges. Letting it excuse every broker that is still forgetful was rejected on paper: one that is emptied later hears of the same override.

## What is left

With whole machines restored and no host up, nothing knows. A loss within the last second before every broker died may be on no receipt.
