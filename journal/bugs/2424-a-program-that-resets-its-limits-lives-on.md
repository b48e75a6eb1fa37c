# 2424: A model's program that resets its limits outlives it (open)

**How it shows.** A solver that lifted its limit on file locks still ran after `convoy reference` had ended, in spite of namespaces. It could keep a licence. One that changes its user was not tried. Found by a review of the documents of 7361b0ec (K14).

**Cause.** That limit is the only mark by which such programs are found ([99](099-children-outlive-worker.md)).

**No fix was tried.** A namespace of process ids, or a control group, for each instance would hold them all.

**Test, expected to fail.** `test_a_program_that_resets_its_limits_ends_with_its_model`.
