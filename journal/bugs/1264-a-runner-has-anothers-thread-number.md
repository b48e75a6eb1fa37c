# 1264: libc in a runner has another runner's thread number (fixed)

**How it showed.** A model could not read the clock that `pthread_getcpuclockid` gave it, and so gave other rows than 0.5.0. Found by a tester (a model) of runners.

**Cause.** Runners start from the image of a blank one, in which libc had noted that one's number.

**Fix.** The new number is written in its place before a model is loaded. A restored runner keeps the first one's, which its locks may hold; it replays if it asks for that clock.

**Test.** Under `tests/fmi/runner`, by this bug's number.
