# 1643: A host that started again under `ulimit -v` could run no contained model (fixed)

**How it showed.** Each copy failed with "a runner could not call mmap". With no other host, the run stalled. Found by a tester (a model).

**Cause.** The host kept the verdict of a probe that had no such limit. A runner reserves nearly all its addresses.

**Fix.** A probe's record holds only under the limit that it was made with. The models then run open, and `host check` says why. By reading, a new seccomp policy that forbids runners would still have the old effect.

**Test.** `test_a_host_that_starts_again_with_no_room_for_runners_does_without`.
