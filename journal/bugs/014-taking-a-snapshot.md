# 14: taking a snapshot changed rows

**How it showed.** A model that applies a pending correction when it is asked for its state, and has one only after 60 s, passed
`qualify`. With `exact_state` and no fault, 39,538 of its 50,001 rows differed from the plain loop's.
Found by the directed tests of 0.4.0.

**Cause.** The live instance was serialised. No audit follows unless a snapshot is restored.

**Fix.** Each unit is serialised in a clone of the worker that is sealed like a scout (`fmi/native/saver.c`), in the probe too. A plain
fork would still have let the model write to its files, sockets and shared memory. A failure there now costs the snapshot and not the worker.

**Cost.** A clone for each unit and snapshot, whose CPU counts towards the 2% that snapshots may take. A model that needs files, threads or
another process to give its state gets no snapshots. The 96 public FMUs that load have the same verdict on restores as before.

**Tests.** `tests/fmi/sandbox/test_copies.py`, and `tests/host/workers/test_copies_fleet.py`, which waits for a snapshot in the vault.
