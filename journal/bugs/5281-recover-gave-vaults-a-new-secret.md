# 5281: `recover` gave a deployment's vaults a new secret

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** Its hosts could not fetch a pinned build, so a run stalled for good.

**Cause.** The secret that `deploy` makes lies beside the old root, and in no store.

**Fix.** `recover` refuses a supplier with a `vault` and no `vault_secret`, and says where the old one is. No broker may have it, so no source can supply it.

**Cost.** The operator copies one line. The tester's script expects exit status 0 without that, so it now cannot tell. With that line added, it passes.

**Test.** `test_a_suppliers_vault_gets_no_new_secret_unasked` in `tests/fleet/test_recover.py`.
