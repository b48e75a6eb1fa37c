# 2011: A host's full disk saved wrong rows (fixed)

**How it showed.** A model handed a number through a scratch file while its host's disk was full for 2 s, and 14,331 of 15,001 served rows were wrong. Found by a review of 7361b0ec with directed tests.

**Cause.** Nothing saw what the kernel answered a model. The same held for descriptors, memory and I/O errors, and for open models and their programs.

**Fix.** [Such an answer ends the copy](../hosts-trouble.md), which has the options and the cost. The guard's own errors of this kind used to make a model open, or to count as a kill; they now count as the host's.
Programs and Windows models are not covered: see [2141](2141-calls-without-libc-are-not-watched.md).

**Tests.** `tests/fmi/runner/test_trouble.py`, `tests/host/sandbox/test_trouble_fleet.py`. No test has a disk that gives a true `EIO`.
