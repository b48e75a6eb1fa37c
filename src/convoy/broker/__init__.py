"""The broker service. `service` is the process, and `broker` its logic, which the simulators run too.

`broker` does no I/O. Links, ticks and finished writes come in through its methods, and what it sends goes out
through a shell. Its longer jobs are coroutines on a scheduler of its own (`base.tasks`), so a seed replays
them. All its parts share one `cluster.context`.

Brokers are alike, and agree through two kinds of log. The directory's says which batches exist and where
their logs lie. Each run's own has its rows, and whoever leads that log runs its master (`runs.local_runs`).
Any broker takes any request: it catches up with the directory, and then asks the brokers that hold the logs.
A change is an entry in the directory, and its ticket gives all copies of the request one outcome.

Imports point down this list:

    recover    Founds a new cluster's stores from an old one's stores and archives, offline.
    api        Answers the requests of customers, operators and joining members.
    submit     Resolves submitted scenarios, and saves them as one batch.
    admission  Gives the waiting runs of large batches their logs, in fair shares.
    upkeep     Background work: balancing, re-replication, removal, archiving and retention.
    runs       The runs that a broker holds: their logs, budgets, status and rows.
    restore    Tells whether a broker's disk is current after a start or a restore.
    cluster    A broker's view of its cluster: configuration, time, addresses and read barriers.
    archive    The files of ended batches, in folders or buckets.
    directory  The replicated directory of brokers, members, models and batches.
    storage    The SQLite store under a broker's logs.
    base       Tasks, peers and the placement of replicas.
"""
