# 3121: A host's receipt halted emptied founders, and then all brokers

**Who found it.** A tester (a model) of the fixes to the detection of losses. The fix of bug 2580 caused it, and it was in no release.

**How it showed.** Two sites held the record that the brokers said they had lost, in four tries of four.

**Cause.** The search for it ended among the founders, who were keeping its holders out, as in bug 3120.

**Fix.** A broker that has no directory puts off no caller.

**Cost.** An emptied broker would let in a trial that dials it just then, as in 7361b0ec (2780).

**Test.** `test_brokers_with_no_data_put_off_no_caller`.
