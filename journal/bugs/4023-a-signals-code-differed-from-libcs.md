# 4023: A signal's code differed from libc's (fixed)

**How it showed.** `sigwaitinfo` gave a model the code -6, where glibc gives 0.

**Cause.** Our `sigtimedwait` was the bare system call.

**Fix.** That stand-in is deleted.

**Test.** `test_the_watch_changes_nothing_on_a_sound_host`.
