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
in the runs under way at that moment.

**Why only lockstep closes it.** Take a loop of A and B, at two suppliers, whose connections take one step.

1. Take two models that are alike in all that a probe or an earlier step shows. At step n, one gives another output if it is a copy. Only A's real row n tells them apart.
2. So if B's real unit must never take a wrong input, it must have A's real row n before it takes step n + 1.
3. The same holds for A, with B's row n + 1, and for every n. Each step then waits for a message from the other supplier, which is lockstep. Scouts would gain nothing.

None of these escapes that argument, so none was built:

| Option | Why it does not close it |
| --- | --- |
| A longer probe, or two scouts that must agree | The model differs one step later, or in both copies alike. |
| Ending a scout at each way of telling | Reading memory makes no system call, so the seal cannot see it. |
| A fresh instance in place of each copy | Guesses are wrong inputs, so it must be sealed, and a sealed instance can differ too. Each rewind would be a replay. |
| An unsealed instance that goes ahead and checks the rows for the real one | It takes the wrong inputs itself, with all of a real unit's effects. |
| The working copy goes ahead sealed, and only the second copy counts as the unit | That is nearly so today: no second copy meets such rows, and a model with effects outside its folders gets no scouts. But the supplier's code still takes the steps, so it would only rename them. |
| Short windows in a build's first run | Fewer wrong steps, but not none, and the difference may first show in a later run. |

A supplier whose model must never see such an input leaves `scouts` off, which keeps its loops in lockstep.

**Tests.** `tests/fmi/run/test_scouts.py`, `tests/host/workers/test_copies_fleet.py`, `tests/host/models/test_scouts_withdrawn.py`.
`test_a_scout_that_first_differs_after_the_probe_misleads_no_real_unit` shows what remains, and is expected to fail. It was deleted for two releases, though nothing was fixed.
