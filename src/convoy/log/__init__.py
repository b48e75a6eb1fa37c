"""Replicated logs: one for each run, and the directory. docs/log.md says what they promise.

Each log is close to Raft. `election` chooses its master, `replication` is that master's side, and `follow`
the other members'. `engine` routes messages, ticks and finished writes to those parts, and `logs` is what the
rest of a broker calls. Nothing here does I/O or reads a clock. Ended logs leave memory, and are read
from the store on demand (`shelves`).

Raft assumes that a disk never forgets, and here one may be emptied or restored. A broker that cannot prove
its disk current begins a new life, and has no vote until its peers have said how far each log had come
(`merge`). That is sound while most members remember. If most have forgotten, they take no part until their
real disks are back. If a record that was saved is proven gone (`losses`), every broker halts for good.
Nothing ever lets the directory go on with less than a majority.
"""
