# 2422: Whoever can enrol a host and write to a vault can put code on a supplier's hosts (open)

**How it shows.** A host fetched, as sound, a snapshot whose signer the cluster's authority had just made up in the supplier's name. An image holds code. The test stops at the fetch. Found by a review of the documents of 7361b0ec (K10).

**Cause.** A signer counts by its certificate's role and company, and the operator issues those.

**No fix was tried.** A supplier would need a key or a list of hosts of its own, which no broker can change. Until then, let no operator write to the vault.

**Test, expected to fail.** `test_a_host_loads_no_snapshot_of_a_host_that_only_the_operator_vouches_for`.
