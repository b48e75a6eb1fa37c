# 5006: no runner could load a library that wants an executable stack

**Found by** the tester of the fixes to units' memory. 0.7.0 has it too.

**Seen.** A model loaded a finer solver at step 500, and kept its coarse one when that failed. Both copies and the reference finished with the same wrong rows. `convoy reference` also failed a model with a nested function, which hosts ran.

**Cause.** ld.so makes the stack executable by `mprotect` with `PROT_GROWSDOWN`. A runner's first stack is plain memory, so the call failed there, and only the model heard of it.

**Fix.** The guard does not allow that call, so the model turns open and gets a process of its own. A stack that grows down would have served it, but images, scouts and units' own stacks would all have to carry that.

**Cost.** Such a model has no images, and gets its host's clock. One that links such a library had that already.

**Test.** `tests/host/sandbox/test_executable_stacks.py`.
