"""What the directory's new entries mean for the logs and the runs that one broker holds."""

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches, entries
from convoy.broker.directory.batches import Batch
from convoy.broker.directory.entries import Effect
from convoy.broker.runs.local_runs import Held
from convoy.broker.runs.verdicts import Verdicts
from convoy.broker.upkeep.rereplication import Rehoming
from convoy.log.model import family


def follow(
    applied: list[Effect], cluster: Cluster, held: Held, verdicts: Verdicts, rehoming: Rehoming
) -> None:
    directory, gone = cluster.directory, set[str]()
    for entry in applied:
        if isinstance(entry, Batch) and entry.id in directory.batches:
            held.committed(entry.id)
        elif isinstance(entry, Batch):
            held.discard([*entry.run_ids(), *entry.table_ids()])
        elif isinstance(entry, entries.Abandoned) and entry.batch not in directory.batches:
            held.discard([run for run in cluster.logs.names() if run.startswith(entry.batch)])
        elif isinstance(entry, entries.Admitted):
            for batch_id, moves in entry.moves.items():
                live = backlog.live if (backlog := directory.backlogs.get(batch_id)) else ()
                # Even one that has ended since: a member that lacks the log must not found it later.
                own = [
                    batches.run_id(batch_id, i) for i, each in moves.admitted.items() if cluster.name in each
                ]
                opened = [batches.run_id(batch_id, index) for index in moves.opened if index in live]
                held.moved_on(own + opened)
                for run in opened:
                    verdicts.take(run)
        elif isinstance(entry, entries.LogsFound):
            held.moved_on(entry.runs)
        elif isinstance(entry, entries.Cancelled):
            held.cancel_soon(entry.batch)
        elif isinstance(entry, entries.Deleted | entries.Archived) and entry.batch in directory.batches:
            if directory.log_fate(entry.batch) == "gone":
                gone.add(entry.batch)
            elif isinstance(entry, entries.Deleted) and entry.index is not None:
                held.discard([batches.run_id(entry.batch, entry.index)])
        elif isinstance(entry, entries.LossesSettled):
            cluster.logs.close_generation(entry.generation)
            held.ends_forgotten()
            rehoming.audit_soon()  # a log that was begun again has one replica
    if gone:  # by the logs that are here, as a broker that starts goes through years of batches
        held.discard([log for log in cluster.logs.names() if family(log) in gone])
