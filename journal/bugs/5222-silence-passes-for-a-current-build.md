# 5222: A replaced build runs with no note if its hosts are silent at submission

**Found** by a tester of scenarios and results.

**How it showed.** A job copied a new FMU, and submitted while the supplier's link was down for 3 s. The run had the old build's rows, and no note.

**Cause.** A broker asks the hosts to look at their folders, and after 2 s takes silence for "current" (4044).

**Fix.** None yet. The host should look again as the unit starts, and the master record a note. A note on mere silence was not added, as it would appear on sound runs whenever a host is busy.

**Cost.** None.

**Test.** `test_a_file_that_was_replaced_while_its_hosts_were_silent_is_noticed_later`, which is expected to fail.
