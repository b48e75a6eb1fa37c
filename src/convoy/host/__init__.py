"""A supplier's host. `main` starts the agent's process, `service` is its I/O, and `agent` its logic.

`hosting` starts and ends copies of groups, and `copy` looks after one. `own_service` is the same agent on a
customer's machine, and `own_logs` shows there what its models log.

Imports point down this list:

    commands   What `convoy host check`, `replay`, `usage`, joining and `convoy qualify` do.
    links      Which brokers a host dials, and the receipts that it keeps for them.
    admission  Grants cores, memory and seats, and divides CPU by shares.
    models     Takes in the owner's FMUs, offers them, and keeps the builds that runs pin.
    workers    The processes that step models, and the agent's end of them.
    snapshots  When snapshots are taken, and where they are kept.
    load       Measures what copies cost, now and in a recovery.
    base       The agent's interface to its machine, and its messages to workers.
    owner      What the owner writes and reads: host.toml, the policy and the access log.
"""
