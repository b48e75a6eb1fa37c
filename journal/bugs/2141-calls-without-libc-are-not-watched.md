# 2141: A host's trouble can reach a model's programs, a Windows model, or a call that passes libc by (open)

**How it shows.** An open model writes a file by its own `syscall` instruction, while the disk is full for a moment. It goes on with a wrong value. Found while fixing 2011.

**Cause.** [The watch](../hosts-trouble.md) lies in libc's functions, on x86-64. Go, static and 32-bit programs and the dynamic loader have calls of their own. Nor is a refused thread or process seen, as under a limit on their number.
Since [2450](2450-the-preload-broke-programs.md), no program that a model starts is watched, with libc or without, and nor is Wine. They fare as in 7361b0ec, but for the look at the disk below.

**What holds meanwhile.** An open model's rows do not leave while its disk is full. Otherwise the second computation differs, unless it meets the same trouble in the same step.

**What is left to try.** `ptrace`, for just those models and programs.

**Test.** `test_nor_does_one_that_is_full_only_during_a_program_or_a_call_without_libc`, which is expected to fail. It has no Windows model.
