# Early second copies, compared before saving

**Replaced in 0.7.0 by [two copies](two-copies.md).** This page says how it was before.

Three bugs had one cause: most groups were computed a second time only after their last row was saved.

- [2055](bugs/2055-the-default-vault-replays-from-zero.md): with the default vault, a dead host's state existed nowhere else.
- [113](bugs/113-late-death-cost-a-whole-replay.md): a restored model that is not pure had no audit at hand.
- [20](bugs/020-unrepeated-rows-finished.md): a host that erred for a moment had its rows saved, and failed the run.

## What was chosen

1. A group gets its second copy early once a whole replay would take 1.2 s, which is how long a death takes to be suspected. It was 10 s.
2. That copy is fed released rows, and no longer saved ones. A row is saved once every second copy that keeps up has given it. One that lags by over 2.5 s, or whose host is silent, is not waited for.
3. If it differs in an unsaved row, that stage and all that read it are taken back to the row before. Their replay from step 0 is the third vote. A group gets this again only once two copies have agreed on that step.

## Options for the default vault

| Option | Verdict |
| --- | --- |
| Send encrypted images through the brokers | Promise 4 says that they never reach a broker. |
| Hosts fetch from each other | It opens a port. |
| The joining command demands a vault | It refuses every supplier who has no share or bucket. |
| Early copies only where the vault is not shared | The master cannot know that: `vault` may name a local folder on each host, the vault may be down, or the heir may have another build (2284). |
| **Early copies whatever the vault** | Chosen. It is one number, and covers all of those. |

## Options for comparing

| Option | Verdict |
| --- | --- |
| Release a row to later stages only once it is compared | No other stage would need a rewind. But a model that can read a clock is compared a second late, so a chain of 25 would take 25 s for each credit of rows. |
| Log rows at once, and show them as saved later | Every reader of a log, and the archive, would have to know replaced rows. |
| Always wait for the second copy | The first sketch. A model with one seat never saved a step, and the death of a second copy's host stopped saving for a whole replay. |
| A third replay before the rewind | It spares the working copy where the second was wrong, but costs two replays where the first was, and must hold saving for all that time. |
| **Wait while the second copy keeps up** | Chosen. It can cause no stall. |

## Why the rest cannot be closed

- Take two hosts with the default vault, and let one die late. Only one computation survives. Either saving waits for a new one from step 0, which our aims rule out, or rows are saved that were computed once.
- With one seat there is never a second instance. A model with no images would have to throw its only state away for each comparison.
- A group of under 1.2 s could have an early copy. It would double the instances of the very batches that have hundreds on a host, to guard about a second of CPU each.

In those cases the second computation still comes before the run can finish, and the disputed rows are withheld.

## What it costs

`python -m bench release night --runs 8 --steps 60000 --seed 270110`, in turns with 7361b0ec on one machine of 32 cores, three times each. Every result equalled its reference. The right column has all fixes up to b6cb4cc5.

| | 7361b0ec | With early copies |
| --- | --- | --- |
| The batch, in seconds | 58.6, 58.8, 68.7 | 57.3, 57.9, 58.2 |
| Workers' CPU seconds | 306, 307, 330 | 324, 326, 330 |
| Brokers' CPU seconds | 41, 42, 50 | 41, 42, 42 |

The machine was short of CPU during the slowest turn.

## Wrong guesses

- That a crowded host's groups should get early copies sooner, as their replays share cores. More copies made it more crowded: 34 grew to 350 in 25 s on the fake clock.
- That early copies left a host's pacing alone. It counted them, but did not pace them, so each run's end let two others in. 200 runs of 1.5 s had 380 copies at once, and 10 had finished after 200 s. Uncounted, they have 16 to 20 copies and 59 finish, against 58 with late copies. Groups of over 10 s had always had this.
- That a second copy which is ahead of the saved step must have stood in under an earlier master. Now they all are. Its worker says up to which step it had another role, and a new master leaves it unattached until the working copy's rows have come again.
- That the rows could be taken back before the difference was noted. Noting it checks the stage, which released them again.
- That a rewind could be allowed three times, like the others. A model that tosses a coin would get four tries to agree with itself.
