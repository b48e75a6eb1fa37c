# 1262: A report that a model writes as it is terminated is lost (fixed)

**How it showed.** A model wrote its report into a shared path in `Terminate`. 0.5.0 left the file there. Now the run finished with no file, and nothing was said. Found by a tester (a model) of runners.

**Cause.** No probe terminates a model, so it passed for contained. The guard then ended it at the write, when it was too late to start it again.

**Fix.** A model whose policy has `shared_paths` is open from its start, unless it imports nothing by which it could write. So list them for single models, and not under `defaults`.

**Not taken.** To terminate it in the probe: a model may block there, and a report's path is often a parameter that is empty by default.

**Test.** Under `tests/host/snapshots`, by this bug's number.
