# 1265: A model's own handler takes the trap on `rdtsc` (open)

**How it shows.** In a restored runner `rdtsc` faults, so that the group replays. A model that catches `SIGSEGV` and goes on with another value then gives wrong rows.
Its second computation fails the run, the results end before that step, and the build gets no more images. A handler that exits or returns an error costs only a replay.
It takes a model that first reads the counter after its probe's steps, or only now and then. Found by a tester (a model) of runners.

**Ways to fix it.** No image while such a handler is set, and no new one after a restore. That would cost every model with a crash handler its images, for a rare habit.

**Test.** An expected failure under `tests/fmi/runner`, by this bug's number.
