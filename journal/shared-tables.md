# A table is sent and stored once for a batch

**The problem.** A sweep's cases mostly share one drive cycle. Thirty minutes at 100 Hz take 2.9 MB, and every scenario carried its
own copy: in the request, in its run's log on three brokers, and in its master's memory. So 400 cases passed the limit of 1 GiB and
were refused, and 4,000 crashed the client before it could say so. Compression hid the copies on the wire, and nowhere else.

**Options.** Only the last was built.

| Where the table lies | Why not |
| --- | --- |
| In the directory's entry for the batch | Every broker would have it at hand. But the directory is never cut, so a deleted batch's table would stay for good, on every broker. |
| In the log of the batch's first run | That run can be deleted alone. |
| In each run's log, with the disk keeping equal records once | It still crosses the network for each replica of each run. |
| **In a log of its own** | Chosen. |

The table's log is named and placed like one more run of the batch, and ends after its first record. So saving it before the
commit, repairing it, moving it off a leaving broker and freeing it all come from the code for runs. A stored job names the table by
number. A broker fetches it before it leads the run, so the master gets a whole plan as before, and its runs share one copy in memory.
Clients fetch it once too.

**What it costs.** With more brokers than replicas, a run now rests on a second set of brokers. It needs only one of them, since the
record never changes, and only when its master changes or its result is read. While it waits it names them, and can be cancelled. If all
are written off it fails. Tables under 16 KiB, or used once, stay in the run's log, where they add no such dependence.

**`check` refused what `submit` took.** It sent every resolved plan back in one message of at most 128 MiB, and 400 vehicles with 3,200
outputs each were more. The plans now go through one compression stream, a plan at a time, and the client keeps equal column lists once.
The broker also looks between slices whether the caller is still there.

| On a fleet of three brokers, single runs | Before | After |
| --- | --- | --- |
| `check`, 400 and then 4,000 cases on that cycle, in 4 GB of address space | refused; crashed | both pass, in 7 s together with starting the fleet |
| `check`, `explain` and `submit` of those 400 vehicles | only `submit` passed | all pass, in 11 s likewise |
| Those 4,000 cases, with 100 steps each | not possible | submitted in 4.9 s; 35 MB on each broker when all had finished, where the copies would be 11.5 GB |
