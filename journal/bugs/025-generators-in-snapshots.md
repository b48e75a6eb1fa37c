# 25: snapshots lacked `drand48`

**How it showed.** A model drew from `drand48` every 1,000 steps. One killed worker failed its run, as the restored copy drew other numbers.
Found by the directed tests of 0.4.0.

**Cause.** That generator was swapped between units with their folders, and not saved with their other surroundings.

**Fix.** A snapshot holds all that Convoy keeps apart for a unit in memory: `drand48` with any factor given to `lcong48`, the floating-point flags,
and a Python unit's `random`. `rand` is now swapped and saved for every unit, not only where the main library imports it, and a state that
a model gives to `initstate` is no longer replaced at its next call. Snapshots of 0.4.0 are restored as before.

**Cost.** With the flags, about 20 ns a step. Files, `numpy.random`, and the libc of a unit with a loader namespace are not saved; the audit finds those.

**Test.** `tests/fmi/sandbox/test_copies.py`.
