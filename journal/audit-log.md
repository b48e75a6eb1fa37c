# The audit log, on a disk that hangs

## The problem

A supplier bills and polices by this log, so nobody may run a model without an entry. The agent first wrote it from its
event loop, where a slow disk stops heartbeats and gets the host's units rebuilt. Then a thread wrote it, and the loop
waited 0.1 s for each entry while the thread kept up. Reading that code showed four holes: entries queued without limit,
models ran meanwhile, `kill -9` lost what was queued, and a full disk sent entries to standard error and carried on.

## The options

They were weighed by reasoning. Only the last was built.

| Option | Why, or why not |
| --- | --- |
| Drop entries beyond a limit | Bounded, but the runs of those minutes go unrecorded. |
| Block the agent beyond a limit | It stops heartbeats, so a hung share of logs would cost every running unit. |
| Spool to a second folder, or a helper process | It narrows the hole and keeps it: that disk can hang too, and power can fail. |
| Send entries to the brokers | They hold models' logs, which must not leave the supplier. |
| **Write ahead: a worker hears nothing until `started` is synced** | What is lost never ran. The queue then bounds itself, as each copy makes three entries at most. |

Only refusals come without a place being granted, so only they are ever left out, and they are counted.

A host that cannot start workers must not go on being given copies. It drains itself, which masters already understand.
That waits 10 s, because a drain moves every group, and a disk that stalls for a second is common.

The first version left the copies that had come in those 10 s to the timeout for silent workers. On a fleet with one of two
hosts' syncs hung, runs under way moved off it unharmed, but four new ones showed `running` for 60 s without a row. Such
copies are now given back after the same 10 s.

## The cost

On a virtual machine's local disk, `record` holds the loop for 17 µs, and an entry is synced after 0.3 ms (medians of 300;
worst 1.4 ms). A burst of 300 takes 4 ms, as they share their syncs. The fork of the worker goes on meanwhile.

If all of a supplier's hosts log to one share and it hangs, nothing starts there, recoveries included. That is chosen: a
stall is seen and ends, and an unrecorded run is neither.

## CPU that outlives a kill

CPU was written only when a copy ended, so a host that was killed at the end of a night billed nothing for it.

| Option | Why, or why not |
| --- | --- |
| An entry for each copy every 2 s | 300 copies of about 350 bytes make 4.5 GB a day, in files that are never deleted. Every reader must know to take only the last. |
| One entry of increments for the whole host | About a tenth of that, and still growing with time. |
| Gaps that grow with a copy's age | The log stays small, but the longest copies lose the most. |
| Ask the brokers | A bill would rest on the customer's side, and they hear nothing of a copy that is cut off. |
| **One file of running copies, replaced every 2 s** | About 100 kB for 300 copies, however long they run. The log keeps one `ended` entry a copy, so existing sums stay right. |

The file and the log cannot be written at once, so a copy may be in the file although its end is in the log. The file therefore
names the log's file and size, and the next start reads on from there. It puts the missing ends into that same file, so a second kill
repeats none. Searching "that day and later ones" would count twice when the clock steps back over midnight; instead
the note is rewritten before the log turns to another file. The test copies the folder at every sync, with a date that jumps both ways.

A worker reports CPU with its rows, which would still lose all of a step or a start that takes a minute. The agent already samples a worker
that stays in one call, to tell a hang from a busy host, and now counts those samples until the worker reports.

## When its disk hangs

While the log's disk hangs or is full, running units go on and none starts. After 10 s, or with 10,000 entries waiting, the host
drains itself until they are written, and only counts further refusals. If all your hosts share that disk, new runs and
recoveries wait for it. A host that is stopped meanwhile puts the entries in its own log.
