# 2451: A host that forbids writable code stalled every run (fixed, by a refusal)

**How it showed.** Under `PR_SET_MDWE`, as with systemd's `MemoryDenyWriteExecute=yes`, a host offered its models, and their runs stalled with no reason given. 7361b0ec ran them. Found by a tester of the fixes of 2011 and 2042.

**Cause.** [The watch](../hosts-trouble.md) writes into libc's code. Its failure counted as a lost worker.

**Fix.** The probe, `reference` and `host replay` refuse every model there, with the reason and the remedy. A kept probe does not outlast the hardening. The changelog has an upgrade step.
Running unwatched would bring 2010 and 2011 back in silence, and writing through `/proc/self/mem` would undo what the host's owner chose.

**Cost.** Such a host still runs no model until the setting goes. SELinux was not tried, and a policy that allows `execmem` but not `execmod` would not be noticed.

**Test.** `test_a_machine_that_forbids_writable_code_refuses_models_and_says_why`.
