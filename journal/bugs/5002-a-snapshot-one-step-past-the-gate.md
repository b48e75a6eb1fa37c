# 5002: three tests waited for a snapshot that could never be stored

**Found by** CI, which refused a hand-in for it, and traced by a tester with shorter busy loops.

**Seen.** `test_a_model_that_reaches_outside_after_a_restore_has_no_snapshot_blamed` waited 120 s at a gate for a snapshot.

**Cause.** A host looks every 0.5 s whether a snapshot is due. On a fast CPU the unit reached the gate between two looks, and wrote one at step 4,001. Only the state of a saved step goes to the vault, and the gate held the run at 4,000.
The model's work was an empty loop on a `volatile` counter, whose cost differs several times between CPUs.

**Can a real run be left without a snapshot so?** Only for a while. A copy has one unsaved snapshot at a time, and stores it as soon as its step is saved, which a real run goes on to do.
A unit in a loop is a few steps ahead of the saved one. A unit that nothing feeds can be 65,536 ahead, so the loss of both its copies can cost a replay of that order. No row depends on it, so the product stays as it is.

**Fix.** `lab.hold_past_a_snapshot` moves the gate on until both copies can be restored, which is more than the tests asked before. The firewall test does so for its working copy. Their models now work by a chain of divisions.

**Test.** Those tests, also with an odd seed of `--shake`.
