# 2422: Whoever could enrol a host and write to a vault could put code on a supplier's hosts (fixed)

**How it showed.** A host fetched, as sound, a snapshot whose signer the cluster's authority had just made up in the supplier's name. An image holds code. So does a build, which such a host can offer and a run then pins.
Found by a review of the documents of 7361b0ec (K10).

**Cause.** A signer counted by its certificate, and a build by a broker's pin. The operator makes both.

**Fix.** Hosts reach each other only through brokers and the vault, and this attacker has both. So the supplier must carry something to each host: `vault_secret`.
A signature now covers an HMAC under it, and a build needs a voucher, which is an empty object named by one. A host that is given no secret makes its own, so the default is safe.

| Not chosen | Why |
| --- | --- |
| A list of hosts' keys | Keys are renewed, the operator can name any first key in a certificate, and pools have new hosts all day. |
| A secret in the invitation, or from the S3 key | The operator knows the first, and may have issued the second. |
| A secret made from the FMU's bytes | The vault holds those. |
| Trusting as before where no secret is set | The hole would stay by default. |

**Stored vaults.** Our first version believed only a host's own old signatures. The stored fleets' runs then stalled, as their build lay only in the vault, and a saved state was passed over.
Nothing in an old object tells it from a forgery. So an upgraded host lists the vault once, and goes on trusting those builds, and the keys behind the newest 1,000 snapshots. It would have loaded them a moment before.
A host that joins or is deployed later inherits nothing. A fleet's host does, as its operator is its supplier.

**Cost.** One more setting. Invited hosts that share a vault without it replay from step 0, and cannot take a replaced build from each other, which their log and `host check` say. No object's layout has changed.
Whoever learns the secret still needs an unrevoked host's key for a snapshot, and a pin for a build.

**Tests.** `test_a_host_loads_no_snapshot_of_a_host_that_only_the_operator_vouches_for`, and `tests/vault/test_untrusted.py`. In `tests/trust/test_firewall.py`, two invited hosts share a secret.
