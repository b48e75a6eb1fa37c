# 1265: A model's own handler takes the trap on `rdtsc`

**How it showed.** In a restored runner `rdtsc` faults, so that the group replays. A model that caught `SIGSEGV` and went on with another value gave wrong rows, and its second computation failed the run.
It took a model that first reads the counter after its probe's steps, or only now and then. Found by a tester (a model) of runners.

**Fix.** The loader's handler comes first (`faults.py`). In a restored runner, a general protection fault ends it, and any other goes on to the model's handler. The guard answers `sigaction`, so the model cannot displace ours.
A first fix made every fault fatal. That took the images of a model that mends its own page faults.

**Tests.** `tests/fmi/runner/test_continuity.py`.
