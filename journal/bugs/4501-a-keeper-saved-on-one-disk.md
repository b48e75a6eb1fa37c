# 4501: a keeper saved on one disk

After `broker give-up`, a log that has lost its majority has one member, its keeper, until it is replicated again. The whole-system simulator (seed 7,000,052 at 198832bf) saw a keeper give an unopened run its job in that moment.
We first took that for the intended sole keeper, as the job is only a copy. But nothing stopped the run from then beginning, and saving rows on one disk.

A keeper now adds nothing to a run's log until it has other members.

## Where the rule belongs

It first stood in the broker, where a run is begun. A review asked about the other ways to append: a job's new platforms, a pause, an end, a successor's rows, a branch's, and the master's own.
Each of those follows from that one place, so none got past it by itself. But the guard lifted as soon as a change of members *began*. If a newcomer then stays away, that change is undone, and the keeper is alone again with a run under way.

So the rule is now the log's: its broker is not told that it is the master, and `append` stores nothing, while any set of members that counts has only one. That holds for rebuilt logs, unless the directory itself has one member.
Two members are enough, since a record then needs both disks, which is as many as a majority of three.

**Tests.** `test_a_rebuilt_log_takes_no_record_while_it_could_fall_back_to_its_keeper_alone`, and `test_a_keeper_adds_nothing_to_a_log_until_others_hold_it_too`.
