# 2010: A pause emptied a folder's listing (fixed)

**How it showed.** A host was stopped and continued while a model counted its files, and 35,509 of 40,001 served rows were wrong. Found by a review of 7361b0ec with directed tests.

**Cause.** The guard moved the folder's position, and then answered. A stop in between restarts the call, which found the folder at its end.
Three more answers could not be given twice: the swap of a handler for SIGSEGV gave the new one as the old, an emulated `cpuid` looked at the next instruction, and a scout's file numbers were translated in place.

**What would not work.** Undoing the move when the answer fails: in `seccomp_do_user_notification` an answer can be accepted and the call restarted all the same.
`WAIT_KILLABLE_RECV` is newer than the oldest kernel that has runners.

**Fix.** Every answer is safe to give twice. The guard only reads the position, and the runner moves it once the call has returned. A swap is two calls, one that asks and one that sets.
The guard asks whether a call still waits before it writes to its memory, and repeats an `ioctl` that its own pause interrupts. A model with a handler for SIGCONT ended its runner, whose wait for a command was interrupted; that is repeated too.

**Cost.** One more `ioctl` for each answer in memory. A model that lists a folder without libc is open.

**Tests.** `test_pauses_change_no_answer`, `test_every_call_can_be_judged_twice`.
