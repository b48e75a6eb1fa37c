# 2063: Prometheus refused an upgraded cluster's certificates

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** A cluster of 0.5.0 was upgraded and got its first intermediate. Prometheus then showed every broker as down.

**Cause.** The roots of 0.5.0 have a path length of 0. Our intermediates have the root's name, which [RFC 5280 does not count](../keys-can-change.md#traps), but Go does.

**Fix.** `rotate`, `deploy` and `fleet up` have such a root sign a twin of itself: the same name and key, with a path length of 1. It follows the first in `ca.pem`, and a client takes whichever fits.
Brokers pass it to all who dial, who check its key and signature and add it to their own `ca.pem`. A copy that lies elsewhere must be made again.

| Not chosen | Why |
| --- | --- |
| Replace the root's certificate | Its fingerprint is the cluster's identity, in receipts and archives. |
| Have the root sign brokers' TLS certificates | It would have to come out of the safe each year, and for each new broker. |

**Cost.** About 600 bytes in each welcome of such a cluster.

**Test.** `test_with_the_first_intermediate_every_ca_pem_gets_a_root_that_allows_it` in `tests/wire/trust/test_renewal.py`. `tests/releases/test_upgrade_steps_fleet.py` has a real Prometheus and curl, on a fleet that 0.5.0 founded.
