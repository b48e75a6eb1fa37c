# 2204: A status that overlapped a cancellation named nobody

**How it showed.** Found by a tester of the promises. A run was `cancelled` with no `cancelled_by`, in one status. A short pause of the broker that was asked made it common.

**Cause.** The state came from the run's master. The name came from the asked broker's directory, which was proven current only before the survey.

**Fix.** A broker that finds a cancelled run of whose cancellation it does not know catches up again before it answers.

**Cost.** One more round trip in that case. If the directory has lost its majority just then, the client asks again.

**Test.** `test_a_status_that_overlaps_a_cancellation_names_who_cancelled` in `tests/broker/cluster/test_read_barrier.py`.
