# 2983: A private lock lost its meaning within its own instance

**Who found it.** A tester (a model) of the fixes to native code. It was in no release.

**How it showed.** A model with a read lock on a whole file was granted two `flock`s that conflict, and finished with wrong rows. Another hung once its program had released a lock.

**Cause.** The fix of bug 741 imitated `flock` by read locks on far bytes. The kernel names only one rival, and programs know nothing of those bytes.

**Fix.** The imitation is taken out.

**Cost.** Instances can again notice each other by such a lock (741).

**Test.** `test_a_lock_on_a_file_of_the_host_holds_within_its_instance`.

**Before the fix,** the test was seen to fail: two of its five checks held.
