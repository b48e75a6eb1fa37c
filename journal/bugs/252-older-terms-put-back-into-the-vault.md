# 252. Older terms, put back into the vault, reopened a build (partly open)

**How it showed.** An owner closed a build to a customer, replaced it, and opened the successor. The build's earlier signed terms were copied back into the vault.
A host that then fetched the build for a run offered it to that customer again. Suspected by a tester (a model) of the guards, and confirmed with the test below.

**Cause.** A signature shows who wrote the terms, and not that they are the last. A counter would not help: the host that fetches has never seen a later one.

**Fix.** A build from the vault serves only customers whose runs pin it, whatever its terms say. The terms can only narrow that, so putting back old ones
gains no more than deleting them.

Since bug 421, hosts also state the terms on which they last held a build, and those hold beside the vault's. Since [541](541-a-closed-build-opened-with-its-hosts-end.md) they outlast the host's disk, and for a build that it had replaced, its revocation.

**What remains.** If every host that held the owner's file is revoked before its terms for the model differ from the build's, only the vault knows them. For customers who pin the build, whoever writes to the vault can then widen its parameters and outputs,
up to the owner's present policy for the model. A revocation is how an owner lifts a dead host's policy, and the brokers cannot tell whether that is meant. Keeping those terms, or refusing such builds, would stall the accepted runs that the vault is there to save.

**Cost.** Once no host that had the owner's file is left to offer a replaced build, a customer with no run on it cannot begin one.

**Tests.** `test_older_terms_in_the_vault_open_a_build_to_no_other_customer` in `tests/host/models/test_closed_builds.py`. The test after it has an emptied host, and a revoked one, for which it is expected to fail.
