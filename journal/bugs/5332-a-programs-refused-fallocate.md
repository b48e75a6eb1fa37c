# 5332: A program's refused `fallocate` changed both copies (fixed)

**Found** by a tester of suppliers' hosts.

**How it showed.** A model runs a program that asks for 100 MiB of a disk with 90, and takes a coarser method if that fails. The run finished with 749.5 for 1,000, and no note.

**Cause.** The call is refused at once, so the disk never fills, and no watch saw a program's answers. Both copies met the same disk.

**Fix.** The filter that stops a confined instance's socket calls also stops its programs' `fallocate`. If that needs more than is free, the instance ends as for a full disk, and the run waits for room.

**Not taken.** Making the call for the program would see quotas too. But closing the file would drop the model's own POSIX locks on it. Keeping copies off one disk helps only if the other has room.

**Cost.** Such a call waits for the watching thread, where [a timer can interrupt it](5915-a-timer-interrupted-fallocate.md). Quotas, 32-bit programs and unconfined models are still not seen.

**Test.** `test_no_row_follows_a_programs_refused_request_for_disk`.
