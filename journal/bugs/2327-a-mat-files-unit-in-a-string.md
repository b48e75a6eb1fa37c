# 2327: A MAT file's `time_unit`, as a MATLAB string, was ignored

**How it showed.** The sample of minute 10 came at 10 s. The object was a stub, as we have no MATLAB. Found by a tester (a model) of the fixes of the readers, on a fleet.

**Cause.** The fix of 2069 skipped objects, whose text the library cannot read.

**Fix.** An object with `unit` in its name needs `time_unit` in the scenario. Text in any other object stays unread.

**Test.** `test_a_workspace_may_hold_an_object`.
