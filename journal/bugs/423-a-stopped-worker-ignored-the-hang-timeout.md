# 423. A worker that was stopped between two calls was rebuilt after 60 s, whatever `hang_timeout_s` was

**How it showed.** With a timeout of 5 s, the run was rebuilt after 70 s. Found by a tester (a model) of the core.

**Cause.** Between calls the limit was a constant, as copying an instance's files is silent too.

**Fix.** A worker that is seen to be stopped gets the longest timeout of its models.

**Cost.** None.

**Test.** `test_a_stopped_worker_is_rebuilt_after_the_hang_timeout` in `tests/host/workers/test_stuck_worker_fleet.py`.

The test of a hanging disk in that file failed once on crowded cores. Its model polled for a file every 2 ms, and so often waited for a core, which a
worker that a disk holds up never does. It now blocks in opening a pipe.
