"""Writes deployments, and runs a whole one on one machine.

`configs` writes the folder of one node. `deploy` calls it for the real machines that `sites` describes, and
`provision` for the fleet that `description` does, so both run the same configuration. `recovering` makes
either kind from what an old cluster has left.

A `Fleet` keeps all its state in its folder (`layout`), so any process may command it. `processes` starts and
signals its nodes, and no others. All their traffic passes the `relay`, which delays and cuts it as the shared
file of `controls` says. `chaos` adds customers and random faults, and records both for the `checker`.
"""
