# 1260: In a runner, a listing repeats or skips files (fixed)

**How it showed.** A model wrote a cache beside each table as it listed their folder, and met some tables twice. One that deleted 1,500 files as it listed them missed some.
Both computations could agree on rows that 0.5.0 and `convoy reference` do not give. Found by a tester (a model) of runners.

**Cause.** The guard [lists folders itself](883-inodes-follow-names.md). It read the folder anew at each call, and took the position for an index.

**Fix.** A listing has the entries of the moment at which it began, as POSIX allows.

**Test.** Under `tests/fmi/runner`, by this bug's number.
