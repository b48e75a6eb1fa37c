# 885: A scout misses its own writes to a mapped file

**How it showed.** A contained model wrote its file with `pwrite`, and read it through a private mapping. Its scout saw the real unit's bytes, and gave other rows. Found by a tester (a model) of runners.

**Open.** A scout's view should treat a write to a mapped file as unknown.

**Test.** Under `tests/fmi/runner`, by this bug's number.
