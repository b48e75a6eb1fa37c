# Late admission of a large batch's runs

## The problem

Every accepted run was a replicated log and a live master from the start. On 0.5.0 a tiny run cost the brokers 41 ms with 400 queued, and 281 ms with 30,000, when `submit` began to fail.
Studies need 100,000. And one run waited until 99% of another company's batch had started. [The manual](../docs/admission.md) has the result.

## Where admission is ordered

| Option | Outcome |
| --- | --- |
| A log for each batch, or each part of one | The first plan. Cancelling, deleting, removing a broker and settling an override are all decided in the directory, so each would need a protocol between two logs. And shares need one view of all batches anyway. |
| **The directory** | Chosen. A round is one entry, however many runs it moves, so at most 10 a second. Receipts, generations, sites and backups hold with no new code. |
| Save the job in the run's log first, and then commit it, as a submission does | Rejected on paper. A submission draws a new id for each try. A run's id is fixed, so a second try with other members would make two logs of one name. |
| One entry, and the run starts as soon as it has its job | Rejected. An empty log would be either new or lost, and nobody could tell which. |
| **Two entries: admitted, then open** | Chosen. They are pipelined, and cost a queued run about 0.2 s that it spends waiting anyway. |

The price is a cluster-wide leader on the way to a start, though on no step's, and about 45 bytes of directory for each run, for ever. While the directory has no master, nothing is admitted.
Whether one master can admit for 96 brokers was not measured.

## One path, and no migration

The submission itself admits the first 512 runs, as it did all of them before. So a night takes the same steps as in 0.5.0, and a stored batch of 0.5.0 is simply one in which no run waits.
We had expected to delete the old path. It is what stores the tables and the parts, so nothing was left to delete.

## What is stored

| Option | Outcome |
| --- | --- |
| The scenarios, resolved at admission | Rejected: the models on offer may have changed by then, and a batch is accepted whole. |
| A plan and a table of parameters | Only for cases that differ in parameters, so it needs a second format for all others. |
| **Whole encoded jobs, 1,024 compressed together** | Chosen. The campaign's 100,000 take 7.0 MB, or 70 bytes each. Admission copies bytes, and cannot get a plan wrong. |

Resolving is the cost. A case that differs from an earlier one only in the numbers of plain parameters gets a copy of that plan. A property test compares the two ways byte for byte, refusals too.
The first form called `assign` for the changed parameters: 5.1 s for 10,000 under the profiler, against 2.3 s with each parameter's variable looked up once and a smaller compression window.

## Shares

Hosts get a short queue, and whoever has used least fills it. The first form counted only the runs that were asking hosts for places. With a weight of 3, two companies still finished 85 and 86 runs:
in the 0.3 s that admitted runs take to get a master, the queue looked empty to the other. Those runs now count too, and the test wants a ratio from 2 to 4.5.

A run that has asked for over 30 s holds nobody back, as it may lack a seat that others do not need. Then the hosts' own shares decide. Use is kept in the master's memory, and begins afresh with a new one.

## Restores

A restored directory may call a run waiting whose log exists. Admitting it again could choose other members. So nothing is admitted until an override is settled, and settling now asks every broker about waiting runs too, and takes in what it finds.
Outside an override such a log is a loss, which a sweep finds within 30 s. The directory's copy of runs' ends is void after any override.

## Measured

Three brokers, their hosts and the client on 4 cores of a busy machine, once each unless a range is given. "Tiny" is `python -m bench backlog`, and the campaign had one host a supplier.

| With 100,000 runs | Aim | Measured |
| --- | --- | --- |
| Accepted | 30 s | The campaign, by `convoy submit`: 16.9 s, and 26.5 s beside 28 brokers and 57 hosts on the same cores. Tiny: 5.3 and 10.3 s |
| `convoy status` | 1 s | 0.5 to 0.8 s, also just after a broker was killed |
| `convoy report` | 10 s | 11.9 s with all but 310 waiting. With 100,000 finished: not measured |
| A tiny run's cost | 15 ms | Missed: 32 and 35 ms at 28 runs a second, where the hosts were the limit. With 20,000 and the brokers on a core of their own: 25 ms at 33 a second, and 16 ms at 50 |
| A colleague's tiny run behind them | Starts in 3 s | 0.42 and 0.46 s, against 0.4 to 0.9 s alone. Before hosts [paced their starts](starts-and-shares.md): 21 and 47 s |
| A broker's memory | 1 GB | 110 to 170 MB while they wait. 256 MB with 100,000 ended logs, from 200 cancelled batches |
| A restart with those ended logs | | `up` after 1.6 s, and 6.8 s without its witness. Idle, the three used 0.28 cores |

No campaign was run to its end, and a night's start was not timed again: up to 512 runs, its path is unchanged.

## What the simulators found

`sim.system`, `sim.operations` and `sim.sites` make every batch wait from seed 5,000,000 on. At first `sim.operations` let each batch finish before its act, and 40 seeds passed.
With a batch that trickles in throughout, 11 of 340 failed. None lost data, or ran a run twice.

| Seed, after 5,000,000 | What happened | Rule |
| --- | --- | --- |
| 12 | A restored member skipped the admission of a run that had ended since. The lost log was begun again elsewhere, the member founded it at its next start, and all halted. | A member takes a log in at its admission, whatever came later. |
| 41 | A run was admitted on a dead broker and a new one. No member could ever merge with both, so none had a vote, and the dead one could not be removed. | Beside a dead member, most must be known to have a vote. |
| 193 | A write-off undid an admission. The run's new log had lower epochs than hosts had seen, so it never started. | After a generation has begun, a new log starts in the present era. |
| 203 | A suspected loss outlived its acceptance, and halted all again. | An old bug, which more sets of members brought out. |
| 250 | A lost log that was begun again had one replica for up to a minute. | Likewise. It is now copied at once. |
| 320 | A run's part had been lost, and it waited for a dead broker to say so too. That broker's removal waited for the run. | A part's saved end is final. |
| 977, 12086 | Found later, as the only failures of about 1,000 new seeds (bug 1241). A run's only log was restored to its job alone. Its master then read that it was opened and ended, both at once, and never started it. | Masters look at their runs again when an override voids the ends. |

## Checked on fleets

By a tester who wrote none of it, once each, on four busy cores. Every finished run had the rows of `convoy reference`.

| Batch | What was done to it | Outcome |
| --- | --- | --- |
| The campaign, 2,400 runs of 40 steps | Each broker killed, then all during a pause. A disk emptied. Runs cancelled and deleted. All brokers restored from rolling backups, 350 runs back. One model closed, and another's file removed. | 2,039 finished. The 358 that needed the closed model failed, saying so. |
| Its rerun | Two brokers added, one paused, one cut off, one given an undone backup, one emptied, a dead one removed. All rebooted. A supplier killed. | 2,396 finished. A host's audit log has 2 starts of a unit in each run, a third in 5, and none in the 2 that were cancelled. |
| 900 with shared tables | Two brokers of three restored, 660 runs back. | No ended run changed or ran again. |
| 100,000 with random names of 180 bytes | Paused, a disk emptied, cancelled, deleted. | Accepted in 24 s, cancelled in 9 s. |

Another company's run started after 0.4 to 1.6 s, in five tries. The submitter's own single run waited for the whole batch, unless it had a higher priority.
A million runs were refused at once from one file, and in 6 s from ten. The only fault was [1240](bugs/1240-a-run-that-had-queued-blamed-the-disks.md).

Histories were parted three ways: a second founding, an undone majority, and a newcomer's undone disk. `--keep` ended each with no batch lost. The last takes two accepted restores and a disk that was kept, and the others serve meanwhile.
The choice shows only counts of records, which were 35 against 42. Each history's newest batch would tell an operator more.

## Tried and dropped

Most of a tiny run's cost is commits and wake-ups, which runs share only when many come at once. Holding commits 20 ms apart under load took it from 25 to 21 ms, once each. That is within the noise of a shared machine, and delays every save, so it was dropped.

## Left to do

[Fair shares](fair-shares.md) and [the cost of a campaign](cost-of-a-campaign.md) came later.

- An ended run keeps its log's head in memory, and is named in every merge after a reboot. Packing a part's ended runs into one log would end both.
- Sweeps over `[constants]`, tables or text are resolved in full for each case, so they fit into the 135 s only up to some tens of thousands.
- A run whose members lose their majority in the moment of its admission waits for them or for an override, though it has no data yet.
- `status` gives no forecast for a batch with waiting runs. `explain`, `compare` and `status --json` fetch every status.
- Suppliers' hosts get a receipt for every entry, so up to 10 a second while a campaign runs.

## The stages

The waiting runs' jobs are stored in **parts** of up to 1,024, compressed together, each in a log of its own. Cases that differ only in their parameters' numbers are resolved once, and take little more room than those numbers.
Cases that differ otherwise, as in `[constants]` or tables, are each resolved in full, and a batch that takes over 135 s is refused.

The directory orders every step of a waiting run, with pauses, cancellations and deletions:

| Stage | Meaning |
| --- | --- |
| waiting | It has no log. |
| admitted | Its log's members are fixed. Its master copies its job from the part. |
| open | The job is saved, and the run may start. From now on a missing log is a [loss](../docs/log.md#losses), so it never starts twice. |
| ended | It repeats the log's last record, so that `status` can count. An override voids that, and the logs are read again. |

If an override undoes an admission, the log is found and kept. Until every broker has said what it holds, nothing is admitted.

## Another's run behind 100,000, measured again

On separate machines, one had taken 13 s against 5 alone. At `7afa52c6`, `bench backlog` on three busy cores gave a colleague's tiny run 1.3 and 1.8 s, against 0.8 and 1.1 s alone.
So nothing was changed. That is not the same case: its runs are tiny, and both are of one company.
