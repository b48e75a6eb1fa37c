# 2680: `ca.pem` became private as it gained the root's twin (fixed)

**Found by** a review of the fix of 2063.

**How it showed.** A `ca.pem` that its owner had made readable, as for Prometheus, had the mode 600 after the first intermediate.

**Cause.** It was written as a secret is.

**Fix.** A certificate's file keeps its mode and group when it gains the twin, or is renewed. That costs nothing.

**Test.** `test_with_the_first_intermediate_every_ca_pem_gets_a_root_that_allows_it`.
