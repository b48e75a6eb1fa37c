# 3533: For 10 s after a cut, an island started runs of a paused batch (narrowed)

**Who found it.** A tester (a model) who checked a record against every promise.

**How it showed.** The link between two sites was cut, a pause was granted, and an absent supplier came back. Four of twelve runs started 4 to 5 s after the grant, and finished.

**Cause.** A broker stands back only after 10 s without a master of the directory, though it misses that master within 3 s.

**Fix.** It admits no new run while it has no such master. It can still do so before it has noticed the cut, and runs under way step for 10 s. Closing that gap needs a grant that waits until every silent broker must have stood back. That would delay each pause and cancellation while any broker is down, and was not tried.

**Cost.** New runs wait during an election for the directory.

**Test.** `test_an_island_starts_no_run_of_a_paused_batch`. One case fails without the fix, and the other is expected to fail.
