# 75. Newcomers chose any name

**How it showed.** Found by the directed tests of 0.4.0. A member named `broker-1` could not be revoked. A newcomer took a colleague's name and deleted
their batch. After the brokers had restarted, one supplier took the name of another's host and locked it out.

**Cause.** Only the names of invited hosts were recorded. Those of directly issued hosts were in each broker's memory, and people's nowhere.

**Fix.** [One register](../register.md) for all roles, which directly issued credentials enter too. Names that have submitted or stated a policy are also
refused, for a cluster that has just been upgraded. `revoke` takes a member of a broker's name, and never voids a broker.

**Cost.** A person who has lost a key must be revoked before joining under the same name. If a newcomer has taken a name before the brokers learn of
directly issued credentials for it, those are refused.

**Test.** `tests/broker/directory/test_identities.py`, `tests/trust/test_revoking.py`.
