# 5915: A program's timer interrupted its `fallocate` (fixed for small ones)

Found by a tester of the fixes of 4025, 661, 5059 and 5332. The last of those brought it, and no release had it.

**How it showed.** A program with a timer of 1 ms allocated its file in 3,000 pieces. One call got `EINTR` in each copy, both fell back, and the run finished with 749.5 for 1,000.

**Cause.** Every such call waited for the watching thread.

**Fix.** Only one of over 1 MiB waits, since a disk that lacks less counts as full anyway. With `network = "own"` and no `forward` none does, so that setting again keeps a program's sockets and files out of the filter.

**Left.** A larger call can still be interrupted. That takes a timer with no `SA_RESTART`, and a program that does not try again, though fallocate(2) lists `EINTR`. We judged [5332](5332-a-programs-refused-fallocate.md) the worse.

**Tests.** `test_a_timer_interrupts_no_small_request_for_room`, and `test_nor_a_large_one`, which is expected to fail.
