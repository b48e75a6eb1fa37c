# 231. Written-off brokers granted a revocation

**How it showed.** Found by a tester (a model) of the guards. Two written-off brokers started again and were in doubt, yet `revoke` exited 0 there.
The true cluster never heard of it, and the member went on exporting results.

**Cause.** Every operator's request was exempt from [the doubt](../doubt.md).

**Fix.** In doubt an operator gets the list of brokers, tickets and the override. One change is left: `fleet up` revokes dropped hosts before any host starts,
and asks for that with a field that no command sets. It works for hosts only.

**Cost.** After a power cut, operators' changes and `members` wait as customers do. Retired hosts can no longer be revoked to end the wait; that takes the override.

**Not taken.** Letting the fleet vouch: that would end the doubt before its other hosts had shown their receipts. Allowing every revocation of a host: the same bug, for hosts.

**Test.** `tests/broker/restore/test_startup_check.py`: `test_brokers_in_doubt_grant_an_operator_no_change_and_list_no_members`.
