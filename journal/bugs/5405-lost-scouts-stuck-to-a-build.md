# 5405: One run took scouts from all later runs of its build (fixed)

**How it showed.** After one odd run, an ordinary one took 32 s instead of 0.6. After 5402, 5403 or 5404, every coupled scenario with that build was refused, even after a restart. Found by two testers.

**Cause.** The fix of 115 kept a list of builds that had lost scouts in a run, on hosts' disks. It was meant for notes, but plans read it too.

**Fix.** The list is gone, from hosts, brokers and messages. Its old file is ignored. Keeping it as a warning would still have told every customer something false of one odd run.

**Cost.** Bug 115 is open again in full: `models` and `check` say only what the probe found. The status of a run still says why it has no scouts.

**Test.** `test_a_run_that_loses_its_scouts_takes_them_from_no_later_run`.
