# 74. A revocation was granted and had no effect

**How it showed.** Found by the directed tests of 0.4.0. `convoy revoke` said "revoked", and the member still exported results: when the brokers' clocks
were 10 minutes behind, when one had been 2 hours ahead at the join (8 members of 8), and when it repeated its join meanwhile. After a
restore its old invitation let it back. A download went on for 38 MiB.

**Cause.** A revocation compared its own clock's stamp with the certificate's. The copy beside the credentials had no invitations. Nothing
looked at an HTTP answer once it had begun.

**Fix.** [The register](../register.md): a revocation has an id, keys and invitations, and a certificate from an invitation says which
revocations it follows. Brokers put kept revocations back into the directory. Each revocation has the server ask again whether its open answers are allowed.
Read: a revoked operator kept the invitations that it had made, and a request that was on its way could take effect after its caller's revocation. Both are now void.

**Cost.** See the register. A name that was revoked before any key of it was known returns only by invitation.

**Limits.** A broker that is cut off ends a download only once it hears of the revocation.
Invitations from before 0.5.0 do not say who made them.

**Test.** `tests/broker/directory/test_identities.py`, `tests/trust/test_revoking.py`, and `tests/releases`. The race with a repeated join is rare: in one rerun of 8 tries
it did not show on 0.4.0 either. A repeated join now gives a certificate that follows the same revocations, so there is nothing left to race.

**`--all`** at first went by time for a key from `deploy` that no broker knew. Nothing can put such a key in order with a revocation, so it now voids them all, as revoking an unknown name does.
The cost is that the company's later hosts and people need invitations, which the reply says. `deploy` could name the revocations that a key follows, but it never speaks to a broker.
Test: `test_a_companys_revocation_ends_an_unseen_key_that_was_issued_by_a_clock_ahead`.
