# 885: A scout misses its own writes to a mapped file

**How it showed.** A contained model wrote its file with `pwrite`, and read it through a private mapping. Its scout saw the real unit's bytes, and gave other rows. Found by a tester (a model) of runners.

**Fix.** No scout lives beside a file that is mapped and open for writing. One ends before it opens a mapped file for writing, and a real unit that does so is open.
To end the scout at its own write would not do: it would still see the real unit's later writes, after going back to a step before them.

**Test.** Under `tests/fmi/runner`, by this bug's number.
