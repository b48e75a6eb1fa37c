# 2141: A host's trouble can reach a model's programs, a Windows model, or a call that passes libc by (fixed in part)

**How it shows.** An open model writes a file by its own `syscall` instruction, while the disk is full for a moment. It goes on with a wrong value. Found while fixing 2011.

**Cause.** [The watch](../hosts-trouble.md) lies in libc's functions, on x86-64. Go, static and 32-bit programs and the dynamic loader have calls of their own. Nor is a refused thread or process seen, as under a limit on their number.
Since [2450](2450-the-preload-broke-programs.md), no program that a model starts is watched, with libc or without, and nor is Wine. They fare as in 7361b0ec, but for the look at the disk below.

**Fix.** [A tracer](../hosts-trouble.md#programs) watches every program that an instance starts, Wine among them, and the instance itself if its libraries make their own system calls. That entry has the cost.

**Open.** These still reach a model. The second computation then differs, unless it meets the same trouble in the same step.

- A refused thread or process, and a program that the kernel kills for want of memory. A tracer is not told who has sent a SIGKILL.
- Trouble in a program that has been let go, as it looks for a debugger or brings one, or on a machine that forbids `ptrace`.
- In an untraced instance, the dynamic loader's calls, and those of code that is not in the FMU's libraries.

**Tests.** In `test_trouble_fleet.py`: `test_nor_does_one_that_is_full_only_during_a_program_or_a_call_without_libc`, the two after it, and `test_a_program_does_as_it_would_untraced`.
`test_nor_does_a_program_that_looks_for_a_debugger` is expected to fail. No test machine had Yama.
