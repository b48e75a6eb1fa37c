# 5930: A customer's profile learns of no new broker (open)

**Found** by a tester of the operator's tools, with [5866](5866-check-and-leave-ignore-learnt-brokers.md).

**How it shows.** Once every broker of a profile has been replaced, its commands say that the cluster did not answer, even if it was in use during the change.

**Cause.** A client dials only its profile's brokers, and no reply carries the cluster's list.

**Fix.** None yet. It needs a new message, a stored list, and limits on which addresses a customer's machine dials, as hosts have.

**Test.** `test_a_customers_profile_outlasts_its_brokers`, which is expected to fail.
