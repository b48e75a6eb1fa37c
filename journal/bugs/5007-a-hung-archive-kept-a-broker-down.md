# 5007: a broker never started while an archive's folder hung

**Found by** the tester of the fixes to recovery. The fix of 5270 caused it, and no release has it.

**Cause.** To tell whether two places are one folder, the broker looked at each as it read its file, with no time limit.

**Fix.** It looks in a thread, and after 3 s goes by the name. **Cost:** two links to one folder pass at a start during which that hangs.

**Test.** `test_an_archive_that_hangs_keeps_no_broker_from_starting`.
