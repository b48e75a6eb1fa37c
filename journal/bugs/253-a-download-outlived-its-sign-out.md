# 253. A download outlived its sign-out

**How it showed.** A download from the dashboard went on to its end after its session had been signed out. Suspected by a tester (a model) of the guards,
and confirmed with the test below.

**Cause.** Open downloads were checked again only when a revocation or a change of brokers was applied.

**Fix.** Every broker checks them when it applies a sign-out too.

**Cost.** Signing out ends one's own downloads of that session.

**Test.** `test_a_download_ends_with_its_readers_right_to_it` in `tests/trust/test_revoking.py`.
