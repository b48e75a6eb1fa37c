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
