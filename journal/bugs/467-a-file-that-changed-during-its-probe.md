# 467. A host lost track of a file that changed while it waited for its probe, or was in it

**How it showed.** Found by a tester (a model) of the operator's tools, in two forms with no fault.

- An owner copied a wrong build into the folder, closed the model during its probe, replaced the file and opened the model again. Customers could then pin and run the wrong build.
- Builds were switched by a link, from 2 to 3 while the probe of 2 waited for a seat, and back to 2 during the probe. From then on every new run used build 3, also after a restart.

**Cause.** The host noted a file's stamp and terms when it ordered the probe, and took both for true when that ended, which can be hours later.

**Fix.** Terms follow the policy during a probe as they do after it. A file is copied only if it has the stamp that was ordered. And a probe's result counts only if that file is still in the folder.

**Cost.** A build that is replaced before its probe ends is never on offer on that host. A switched file may wait for a seat once more.

**What failed.** At first the whole stamp had to match. Another tester (a model) showed that a recurring `chmod` then kept a model with seats off offer for good, so the time of change is left out, and the build gets the one that its file had as it was copied.

**Not chosen.** Answering with the stamp of whatever was copied: that file would get the terms of an earlier one.

**Tests.** `tests/host/models/test_changes_during_probes.py`.
