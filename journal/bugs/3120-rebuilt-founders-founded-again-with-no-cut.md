# 3120: Rebuilt founders founded a second cluster, with no cut

**Who found it.** A tester (a model) of the fixes to the detection of losses. The fix of bug 2580 caused it, and it was in no release.

**How it showed.** With the hosts down, three emptied founders denied a finished batch beside two added brokers that had it. 7361b0ec halts, as it should.

**Cause.** For 3 s they turned those away as possible twins, and founded meanwhile.

**Fix.** A broker that has no directory puts off no caller.

**Cost.** An emptied broker would let in a trial that dials it just then, as in 7361b0ec (2780).

**Test.** `test_brokers_with_no_data_put_off_no_caller`.
