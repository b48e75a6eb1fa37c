# 3122: A second founding that gave way halted the real cluster

**Who found it.** A tester (a model) of the fixes to the detection of losses. The fix of bug 2580 caused it, and it was in no release.

**How it showed.** It halted after five of eight heals. With the fix it served after three of three.

**Cause.** A founder that had given way kept the real brokers out for 3 s, as in bug 3120, but heard hosts and the other founders.

**Fix.** A broker that has no directory puts off no caller. It still does not remember the founding that it left, so it might be refilled from that. That was not seen again, and would be a stall of bug 760.

**Cost.** An emptied broker would let in a trial that dials it just then, as in 7361b0ec (2780).

**Test.** `test_brokers_with_no_data_put_off_no_caller`.
