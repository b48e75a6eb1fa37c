# 24: real units stepped on an unfaithful scout's rows

**How it showed.** Another supplier's real unit took 49 to 279 steps on wrong inputs, beside a model that reads its process number, its log's
position, or the floating-point flags. No such row was saved. The first model's probe had seen the difference already.
Found by the directed tests of 0.4.0.

**Cause.** The seal made answers up: 0 for `lseek`, and success for opening, renaming and deleting. The flags are in no page, so a rewind kept
those of a wild guess. A probe's verdict was only a hint, and a disagreement was forgotten with its run.

**Fix.**

- A scout gets its real unit's answer, or is ended. It has the worker's process number, and the positions and sizes of open logs are followed
  in its memory (`fmi/native/logs.c`). Ending it at every `lseek` would have cost each Python model that logs its scouts, as a flush makes one.
- The flags are kept with each unit's modes, so they are rewound.
- A build whose scout has differed, in a probe or in any run, gets no more. Its hosts keep that on their disks, and brokers pass it on.

**Cost.** A model that opens, renames or deletes a file in most steps now has no scouts. None of the 96 public FMUs that load lost them.

**What remains.** A model can still tell a copy from the original: by memory that a fork wipes, by addresses or uninitialised memory, by asking for
its signal handlers, by a shared mapping that changes, or by a write that the real disk refuses. If that first shows after the probe, the loop's other
real units step on that scout's rows until its own real unit has caught up. They are then rebuilt, nothing of it is saved, and it happens once for a build,
in the runs under way at that moment. Only lockstep closes it: real units that waited for each other's real rows would need a round trip for each step.

**Tests.** `tests/fmi/test_scouts.py`, `tests/host/test_copies_fleet.py`, `tests/host/test_scouts_withdrawn.py`.
The last test of that file shows what remains, and is expected to fail.
