# 726. `deploy` let a revoked name back in

**How it showed.** Found by a tester (a model). A host was revoked, its folder deleted, and `convoy deploy` run again. It got a new key, and connected. The old key stayed revoked.

**Cause.** A revocation spared keys that were issued directly after it, so that a replaced machine could have its name back. `deploy` knows of no revocation, and makes a key wherever one is missing.
0.5.0 only corrected the docs, as whoever runs `deploy` holds the authority's key anyway. But that operator need not mean to undo a revocation.

**Fix.** A revocation voids every certificate of the name that does not say that it follows it, as only one from an invitation does. After an earlier release's revocation, brokers refuse a direct key that they do not know yet.

**Cost.** A replaced machine needs an invitation or a new name. A fleet invites a host that returns to its description.

**Test.** `test_a_revoked_name_returns_only_by_invitation_whatever_deploy_issues` in `tests/broker/directory/test_identities.py`.
