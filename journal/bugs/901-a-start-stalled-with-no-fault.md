# 901. A start stalled with no fault (open)

**How it showed.** Once, in the rig's record `write-off`, seed 150062, before its first fault. A run was `running` at step -1 for 5.4 s, then `stalled` for 1.5 s, naming the supplier of one confined model.
It then began, with every unit on the host that was first shown, and gave the right rows. The 16 other runs of the record's first 20 s each saved steps within 1.7 s.

**Cause.** Not traced. That supplier's hosts logged nothing then. The fleet had only three cores, but that would hardly hold up one run alone.
Before row 0, status names a supplier if no host would take a group, or if its worker failed or is stuck. So a confined instance's start is suspect. A host calls a worker stuck once the kernel has held it for 6 s,
which fits these times, and making namespaces takes the kernel's locks. Hosts now [pace their starts](../starts-and-shares.md), but nothing shows that this ends it.

**Left to try.** The record lacked the run's `notes`, which say why. The rig now keeps those of stalled runs.

**Test.** None, as it has not been repeated.
