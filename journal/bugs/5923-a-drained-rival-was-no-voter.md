# 5923: A disputed host saved wrong rows while its rival drained (fixed)

**Found** by a tester of [disputed probes](../disputed-probes.md). The run failed in the end, but had served 2,580 wrong rows.

**Cause.** A host that drains is spared until the last step, so the other's word was enough until then.

**Fix.** A rival, or a host that still probes, is not spared. It gets no copy before the last step anyway.

**Test.** `test_no_wrong_row_is_saved_beside_a_rival_that_drains`.
