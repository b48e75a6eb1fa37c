# 726. The docs said that a revoked name returns only by invitation

**How it showed.** Found by a tester (a model). A host was revoked, its folder deleted, and `convoy deploy` run again. It got a new key, and connected. The old key stayed revoked.

**Cause.** The docs and the help were wrong; the behaviour is by design. Whoever runs `deploy` holds the authority's key, and can issue any name, an operator's too.
[The register](../register.md) chose not to ban names, so that a replaced machine can have its own back.

**Fix.** `docs/deploy.md` and `revoke --help` say that `deploy` can issue the name anew. The docs also say when only an invitation can, and to take a revoked party out of the file that `deploy` reads.

**Cost.** None.

**Test.** `test_the_help_of_revoke_says_that_deploy_can_bring_a_name_back` in `tests/cli/test_removal.py`. The behaviour already had
`test_a_directly_issued_key_is_revoked_whatever_its_date_and_may_be_issued_anew` in `tests/broker/directory/test_identities.py`.
