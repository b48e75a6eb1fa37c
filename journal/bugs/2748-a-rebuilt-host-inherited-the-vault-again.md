# 2748: A rebuilt host trusted the whole vault again (fixed)

**Found by** a tester of the fix of [2422](2422-an-operator-can-sign-snapshots.md).

**How it showed.** A host of a deployment from 7361b0ec was rebuilt after the upgrade. It listed as trusted a build that had been stored since, without the secret.

**Cause.** Credentials without `vault-inherited` passed for an upgrade, and the deployment's copy of them never gets that file.

**Fix.** `convoy deploy` marks hosts' credentials with the file `deployed`. Such a host inherits only if an agent has run in its `data` folder.
An empty list from `deploy` would not do: copied over a machine for the upgrade, it would stall the runs whose builds lie only in the vault. Nor would a signed list in the vault, which any writer can delete.

**Cost.** A machine that is rebuilt for the upgrade itself inherits nothing, like a new one. Deleting `vault-inherited` and restarting gives it the vault.

**Test.** `test_a_deployed_host_inherits_its_vault_only_where_it_has_run_before`.
