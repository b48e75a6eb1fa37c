# 2450: The preloaded library broke a model's programs (fixed)

**How it showed.** With no fault, a run finished with wrong rows if its model read the answer of a 32-bit program, or of one built with AddressSanitizer. No release had this. Found by a tester of the fixes of 2011 and 2042.

**Cause.** [The watch](../hosts-trouble.md) put its library into every program's `LD_PRELOAD`. The loader printed an error into the first one's answer, and the second would not start.

**Fix.** Nothing is preloaded, and the library is gone. Reading each program's ELF head was not tried: a script or a loader can hide the true program, and one with an older libc of its own would still be at risk.

**Cost.** Programs and Windows models are not watched, which widens [2141](2141-calls-without-libc-are-not-watched.md).

**Test.** `test_the_watch_changes_nothing_on_a_sound_host`.
