# Restoring real FMUs

The plain design takes a snapshot of every FMU that declares `canSerializeFMUstate`. That is not safe. The figures
here were measured once, before the product existed, on FMUs from the test data of OMSimulator and libcosim; the scripts
were not kept.

| Of 31 FMUs | |
| --- | --- |
| Declare state serialisation | 18 |
| Restore exactly in a new process | 11 |
| Diverge with no error | 3 |
| Crash | 4 |
| Faulty, yet pass a restore into the same instance | 3 |
| Must be initialised before a restore | 9 |
| Change their bits when FMA and AVX2 are masked | 7 |

Equal runs also gave snapshots with different bytes, so only outputs can be compared. A 1.2 MB Dymola state compressed
to between 6 and 11 kB. All 55 FMUs that were tried repeated bit for bit.

## Options

| Option | Verdict |
| --- | --- |
| Trust the flag | Wrong for 7 of 18, and silently for 3. |
| Test in the same process | Misses 3 of the 7. |
| Test in a new process | Finds those 7. But no short test can show that a state leaves out nothing that matters later, in a mode that the test never reached. |
| Restore any snapshot, and audit it with a twin replayed from step 0 | Weighed on paper. Nothing can be saved until the twin catches up, so it is no sooner than the twin alone where CPU is the limit, and seconds sooner where latency is. |
| Always replay from step 0 | Exact for every model that repeats itself, and 0.5 to 8 s at step 150,000 for typical ones (3 to 50 µs a step). Too slow for outliers of 0.25 to 10 ms. |

## The choice

Replay is the default. A model gets snapshots only if its owner lists it in `exact_state` **and** the host's probe
restores it in a new process. `convoy qualify` gives the owner longer evidence, and what replay would cost without. The
rows replayed after a restore are still compared with the log.

Because CPU features change results, a run pins a platform, and a host can mask features to match another. The mask is
glibc's `glibc.cpu.hwcaps` tunable, which is read only when a process starts, so the agent executes itself again.

## On a fleet

[Running the public FMUs](figures/public-fmus.md) with hosts killed showed the limit of a short test. A valve model passed
`convoy qualify`, and its snapshot then proved unfaithful in a coupled run, which fell back to replay and ended with the
right bits. Plain FMPy restores it wrongly too, at each of four steps tried. The trial had moved its control current by
0.05 in a range of 750, so the valve never opened. `qualify` now sweeps declared ranges, and catches it in one of its five
restores. The host's own probe does not sweep, as wild inputs would distort the cost that it measures.

## Python models in one worker

Each unit had its own copy of its library, but PythonFMU's library imports the model by name into the worker's
interpreter. Reading its source showed this, and a test confirmed it: three units that should give 101, 102 and 203 all
gave 101.

| Option | Verdict |
| --- | --- |
| A process for each such unit | Signals inside a group would cross processes at every step, and a scout is a fork of one process. |
| A sub-interpreter for each | PythonFMU takes the GIL with `PyGILState_Ensure`, which always means the main interpreter. |
| Forget a unit's modules once it is created | An import inside `do_step` would find another unit's. |
| Swap `sys.modules` when a unit is created or imports | Chosen. Installed packages stay shared. |
