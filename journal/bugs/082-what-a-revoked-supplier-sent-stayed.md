# 82. What a revoked supplier had sent stayed

**How it showed.** Found by the directed tests of 0.4.0. A supplier offered 180 MB of interfaces and was revoked, and others' `convoy check` still failed. A revoked host's
policy went on closing a model. A model that had been withdrawn showed again once its only host was revoked.

**Cause.** The directory never forgot a model. A policy was lifted by an empty one with a higher revision, and the host had used the highest. With no policy left,
nothing hid the withdrawn model.

**Fix.** A revocation deletes its hosts' policies, and all the supplier's models but those that only its other hosts state. Each entry about a
model or a policy says how many revocations its proposer knew of, so a late one is void. Brokers drop what they had only heard, too.
They remember 512 MiB for each supplier (`broker/quota.py`).

**Cost.** The directory does not record which host sent an interface. So a model that a revoked host shared with one that is down is unknown, and is refused, until that one dials.

**Limit.** The entries stay in the directory's log, which is never shortened, and are read at each start.

**Test.** The tests of what hosts sent and of the quota in `tests/broker/directory/test_identities.py`.

**Since 0.6.0** [the record of closings](../closing-is-a-record.md) decides which terms hold, in place of hosts' memories, pins and revocations. Its tests are `tests/broker/directory/test_closings.py` and `tests/host/models/test_closed_builds.py`.
