# 27: a crash after the stop row failed the run

**How it showed.** A model overran its heap 100 steps after the row that met a stop. The run failed with `saved_step` 0.
Found by the directed tests of 0.4.0.

**Cause.** The worker crashed between calls, before it had sent its block. Each new copy got the same block, and the sixth crash failed the run at once.

**Fix.** After such a crash a copy is fed half of the way to it at a time. Only crashes within one step of the last row count, and
the run then fails as for any other error: once the earlier rows are saved, unless one of them meets a stop.

**Cost.** Up to one replay for each halving, and so 16 more at most.

**Test.** `tests/master/test_failures.py`.
