# 5866: `host check` and `host leave` failed once the first brokers had been replaced

**Found** by a tester of the operator's tools.

**How it showed.** Three brokers were replaced one by one. A host went on working, but with its agent stopped `host check` exited with 1, and `host leave` reached no broker.

**Cause.** Both dialled only the brokers of the host's file.

**Fix.** They also dial those that the agent last learnt, within the same limits on addresses. To `check`, a silent broker that the cluster no longer lists is only a note. Customers' profiles have the same fault: [5930](5930-a-profile-learns-no-broker.md).

**Cost.** None.

**Test.** `test_check_and_leave_dial_the_learnt_brokers_that_the_agent_may`.
