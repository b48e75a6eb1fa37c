# 2743: A vault that was not mounted at the upgrade was distrusted for good (fixed)

**Found by** a tester of the fix of [2422](2422-an-operator-can-sign-snapshots.md).

**How it showed.** At an upgraded host's first start, its vault was an empty mount point. A run whose build lay only in the vault stayed stalled after the mount, and after a restart.

**Cause.** The host saved its first survey for good, and an empty mount point lists like an empty vault.

**Fix.** A survey that finds nothing records the inode of the folder that `vault` names. The host looks every 5 s, and surveys any other folder that takes its place, until one has something.

| Not chosen | Why |
| --- | --- |
| Save no empty survey | A host whose vault really is empty would trust the first thing that anyone put there. |
| Trust only what is older than the first start | Whoever writes a file sets its time. |
| A mark in the vault | Whoever writes there can delete it. |
| The device's number too | That of a network mount changes with each boot. |

**Cost.** A `stat` every 5 s on such a host. It also trusts the first folder that somebody puts in its vault's place, which takes rights above the vault. Emptying `vault-inherited` ends that.
If another agent has already stored builds on the bare mount point, the survey is not empty, and is final. The manual now says that deleting the file mends that.

**Test.** `test_an_upgraded_host_inherits_a_vault_that_is_mounted_late`.
