# Retention by running time

## The problem

The retention deleted a run 10 s after it ended, with one machine's clock wrong and nothing dead. That machine ran four of six brokers, so its clock was
the median, and stamped the end 40 days early. Once it was set right, every clock agreed that the batch was due. We suspected the same of two slow clocks
beside two dead brokers of five, and a simulated cluster showed it.

[The first fix](bugs/004-wrong-clock-deletes-results.md) had three rules: stamp by the later median, expire by the earliest clock that is up, and count monotonic time
if there is only one machine. Each was right for the cases that we had thought of. But no vote among clocks can undo a stamp that was wrong when it was made.

## Options

| Option | Outcome |
| --- | --- |
| One vote for each machine | Kept for stamps and invitations. It mends the first case and not the second. |
| Each replica counts the age of its own copy | Rejected on paper. A move, a refill or an archive starts the count again, and each log needs writes while it rests. |
| The directory keeps a total for each machine | Rejected on paper. Once most machines have been replaced, no majority has counted from the end. |
| The directory's master counts alone, as it did for one machine | One monotonic clock that races would decide. |
| **One total in the directory, raised lap by lap by what most machines measured** | Chosen. It knows nothing of where a batch lies. |

A lap has two rounds of questions, and the next begins only after its entry is applied. Sharing one reading between two laps would save a round, but a sum of
medians can then outrun every clock. An entry names the one that it adds to, so a deposed master's late entry cannot credit a batch with time from before its end.

The count runs with no retention set, so that setting one need not wait a whole period. An override that gave up data may have undone an end, and so starts every batch's count again.

## What we got wrong

The first version looked for ends every 5 s, and saved each at once. A restored cluster then named the directory as lost before it named the run. With laps of a minute
and hourly saves, a test showed that an idle cluster still wrote a minute after each batch. One interval for both is simpler: a hundredth of the retention, at most an hour.

## Cost

A deletion is late by up to two laps, by the time in which most machines were down, and by a lap for each change of the directory's master. Batches that are there at the upgrade stay one
more period, unless the cluster has one machine, whose count carries on. The directory grows by 24 small entries a day, or by 100 in a period under four days.

## Evidence

`expire_under_any_clocks` in `sim.operations` lets every wall clock jump by up to 100 days, beside crashes, pauses, cuts and power cuts. It takes the time of each end from the disks, and
requires that no batch goes early, and that all go in the end. It catches a retention that goes by the date alone. All of 100 seeds passed.
