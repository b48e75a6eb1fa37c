"""Runs' logs whose majority was on brokers that an operator has given up. The directory itself is sound.

Those brokers are shut out first, so the copies that are left can no longer grow. The directory then names one
keeper for each log: the broker whose copy has the highest epoch and index. That one becomes the only member,
until the log is replicated like any other that is misplaced.

Clients may have been shown more than the keeper has, so a run whose end it lacks cannot go on under its id.
It is ended as failed, with its rows readable, and `runs.successors` starts a new run from those.
"""

from collections import defaultdict
from collections.abc import Set
from functools import partial
from itertools import islice

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.backlog import Stage
from convoy.broker.directory.entries import LogsLost
from convoy.broker.directory.state import Directory
from convoy.broker.runs import replica_survey, successors
from convoy.broker.runs.replica_survey import Copies
from convoy.log.logs import Copy
from convoy.log.model import family
from convoy.text import listed
from convoy.wire.messages.peers import Rebuild

_LOGS_AN_ENTRY = 1000
_ANSWER_S = 5.0


async def find(cluster: Cluster, lost: Set[str]) -> dict[str, Copies]:
    """The logs that no other broker holds, or that have no majority without these. The others must answer."""
    directory = cluster.directory
    is_lost = partial(_is_lost, directory, lost)
    return await replica_survey.twice(cluster, directory.brokers.keys() - lost, is_lost)


def _is_lost(directory: Directory, lost: Set[str], log: str, copies: Copies) -> bool:
    best = max(copies.values(), key=lambda copy: (copy.position, bool(copy.sets)))
    if any(copy.deleted for copy in copies.values()):
        return False
    if replica_survey.is_nowhere(copies) and directory.stage(log) >= Stage.OPEN:
        return True
    voters = {name for name, copy in copies.items() if not copy.has_forgotten and copy.owed <= best.position}
    return any(
        not lost.isdisjoint(members) and 2 * len(voters.intersection(members)) <= len(members)
        for members in best.sets or [directory.slot(log)[1].members]
    )


def _keeper(copies: Copies) -> tuple[str, Copy]:
    """As in an election: it has every record that another copy knows to be saved."""
    return max(sorted(copies.items()), key=lambda each: (each[1].position, each[1].saved))


def _is_cut_short(directory: Directory, log: str, copies: Copies) -> bool:
    """A run that has not been opened has saved nothing, and is simply given its job again."""
    has_begun = not directory.is_table(log) and directory.stage(log) >= Stage.OPEN
    return has_begun and not _keeper(copies)[1].has_end


def statement(directory: Directory, found: dict[str, Copies]) -> str:
    """For the operator who is about to give the brokers up."""
    nowhere = [log for log, copies in found.items() if not _keeper(copies)[1].has_job]
    cut_short = [log for log, copies in found.items() if _is_cut_short(directory, log, copies)]
    lines = []
    if runs := [run for run in cut_short if run not in nowhere]:
        lines.append(
            f"{len(runs):,} runs lose their majority. Each fails, keeps the rows that are left, and goes on "
            f"from those as a new run: {listed(runs)}."
        )
    if runs := [run for run in cut_short if run in nowhere]:
        lines.append(f"{len(runs):,} runs have no copy left, and fail: {listed(runs)}.")
    if batches := sorted({family(log) for log in nowhere if directory.is_table(log)}):
        lines.append(
            "The runs of these batches share a table or a plan that has no copy left, so they may fail, and "
            f"their results can no longer be exported: {listed(batches)}."
        )
    return "\n".join(lines) or "No saved row is lost."


async def rebuild(cluster: Cluster) -> None:
    """For the directory's master. Has some of the lost logs rebuilt, or records that none is left."""
    directory, version = cluster.directory, cluster.directory.brokers_version
    found = dict(islice((await find(cluster, directory.lost)).items(), _LOGS_AN_ENTRY))
    if version == directory.brokers_version:
        keepers = {log: _keeper(copies)[0] for log, copies in found.items()}
        runs = [log for log, copies in found.items() if _is_cut_short(directory, log, copies)]
        for run in runs:  # first, so that the old run's end can name its successor
            is_wanted = _keeper(found[run])[1].has_job and not directory.cancellation(run)
            if is_wanted and run not in directory.successors and directory.log_fate(run) == "committed":
                await cluster.directory_log.propose(successors.batch_for(directory, run))
        await cluster.directory_log.propose(LogsLost(keepers, runs, version))
        by_keeper = defaultdict(list)
        for log in found.keys() & directory.keepers.keys():
            by_keeper[directory.keepers[log]].append(log)
        for keeper, logs in sorted(by_keeper.items()):
            await cluster.peers.ask(keeper, Rebuild(directory.version, sorted(logs)), bool, _ANSWER_S)


async def answer(cluster: Cluster, question: Rebuild) -> bool:
    """The keeper's side. A question that comes again, or late, finds the log rebuilt and does nothing."""
    directory = cluster.directory
    if await cluster.directory_log.reach(question.version, _ANSWER_S):
        for log in question.logs:
            if directory.keepers.get(log) == cluster.name and directory.log_fate(log) == "committed":
                cluster.logs.rebuild(log, directory.lost_version, log in directory.cut_short)
    return True
