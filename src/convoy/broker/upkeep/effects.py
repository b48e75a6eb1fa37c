"""What the directory's new entries mean for the logs and the runs that one broker holds."""

from collections.abc import Iterator

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory import batches, entries
from convoy.broker.directory.batches import Batch
from convoy.broker.directory.entries import Effect
from convoy.broker.runs.local_runs import LocalRuns
from convoy.broker.runs.verdicts import Verdicts
from convoy.log.model import family


def follow(applied: list[Effect], cluster: Cluster, held: LocalRuns, verdicts: Verdicts) -> None:
    directory, gone = cluster.directory, set[str]()
    for entry in applied:
        if isinstance(entry, Batch) and entry.id in directory.batches:
            held.committed(entry.id)
        elif isinstance(entry, Batch):
            held.discard([*entry.run_ids(), *entry.table_ids()])
        elif isinstance(entry, entries.Abandoned) and entry.batch not in directory.batches:
            gone.add(entry.batch)
        elif isinstance(entry, entries.Admitted):
            for batch_id, moves in entry.moves.items():
                # Even one that has ended since: a member that lacks the log must not found it later.
                own = [
                    batches.run_id(batch_id, i) for i, each in moves.admitted.items() if cluster.name in each
                ]
                opened = list(_held_here(cluster, batch_id, moves.opened))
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
        elif isinstance(entry, entries.TakenIn) and directory.log_fate(entry.batch.id) == "gone":
            gone.add(entry.batch.id)
    if gone:  # by the logs that are here, as a broker that starts goes through years of batches
        logs = cluster.logs.names(lambda shelf: shelf.family in gone)
        held.discard([log for log in logs if family(log) in gone])


def _held_here(cluster: Cluster, batch_id: str, indexes: list[int]) -> Iterator[str]:
    """Those of the runs that are live, and whose logs this broker has or should have."""
    if backlog := cluster.directory.backlogs.get(batch_id):
        for index in filter(backlog.live.__contains__, indexes):
            if (
                cluster.logs.holds(run := batches.run_id(batch_id, index))
                or cluster.name in backlog.members[index]
            ):
                yield run
