# 252. Older terms, put back into the vault, reopened a build

**How it showed.** An owner closed a build to a customer, replaced it, and opened the successor. The build's earlier signed terms were copied back into the vault.
A host that then fetched the build for a run offered it to that customer again. Suspected by a tester (a model) of the guards, and confirmed with the test below.

**Cause.** A signature shows who wrote the terms, and not that they are the last. A counter would not help: the host that fetches has never seen a later one.

**First fix, in 0.5.0.** A build from the vault served only customers whose runs pinned it, and hosts stated the terms on which they had last held it. Once all those hosts were revoked,
the vault's terms alone decided its parameters and outputs.

**Fix.** A revocation lifts nothing from [the record of closings](../closing-is-a-record.md), and a build from the vault is served only within what is recorded there.

**Tests.** `test_older_terms_in_the_vault_open_nothing` in `tests/host/models/test_closed_builds.py`, and `test_a_build_keeps_its_terms_once_all_its_hosts_are_revoked` in `tests/broker/directory/test_closings.py`.
