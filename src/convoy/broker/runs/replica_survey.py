"""Asking every broker what it has of every log in the directory, before any step that rests on that."""

from collections import Counter
from collections.abc import AsyncIterator, Callable, Collection, Set

from convoy.broker.base.replica_placement import majority
from convoy.broker.cluster.context import Cluster
from convoy.errors import Unavailable
from convoy.log.logs import Copy
from convoy.log.model import Shelf, family
from convoy.wire.messages.peers import Census

_LOGS_A_QUESTION = 1000
_ANSWER_S = 5.0

Copies = dict[str, Copy]
"""Of one log, by broker."""


async def answer(cluster: Cluster, question: Census) -> list[Copy] | None:
    if not await cluster.directory_log.reach(question.version, 1.0):
        return None
    return [cluster.logs.copy_of(log) for log in question.logs]


async def take(
    cluster: Cluster,
    batches: list[str],
    brokers: Collection[str],
    version: int = 0,
    is_settled: Callable[[Shelf], bool] = lambda shelf: False,
) -> AsyncIterator[tuple[str, Copies]]:
    """Of the batches' logs. Raises Unavailable unless each broker answers, having reached `version`.

    It leaves out the logs on those of this broker's shelves that settle the caller's question.
    """
    directory = cluster.directory
    logs: list[str] = []
    for number, batch in enumerate(batches, 1):
        if batch in directory.batches:
            logs += cluster.unshelved_logs(directory.batches[batch], is_settled)
        while len(logs) >= _LOGS_A_QUESTION or (logs and number == len(batches)):
            question, logs = Census(version, logs[:_LOGS_A_QUESTION]), logs[_LOGS_A_QUESTION:]
            asked = {
                name: cluster.tasks.spawn(cluster.peers.ask(name, question, list[Copy], _ANSWER_S))
                for name in sorted(brokers)
            }
            answers = {name: await each for name, each in asked.items()}
            if silent := [name for name, each in answers.items() if each is None]:
                raise Unavailable(f"{silent[0]} did not say which logs it holds")
            for index, log in enumerate(question.logs):
                if directory.log_fate(log) == "committed":
                    yield log, {name: each[index] for name, each in answers.items()}


async def twice(
    cluster: Cluster,
    brokers: Collection[str],
    fits: Callable[[str, Copies], bool],
    is_settled: Callable[[Shelf], bool] = lambda shelf: False,
) -> dict[str, Copies]:
    """The logs that fit in two surveys in a row, as one can miss a log that moves between two answers."""
    directory = cluster.directory

    async def fitting(batches: list[str]) -> dict[str, Copies]:
        survey = take(cluster, batches, brokers, directory.version, is_settled)
        return {log: copies async for log, copies in survey if fits(log, copies)}

    first = await fitting(list(directory.batches))
    second = await fitting(sorted({family(log) for log in first}))
    return {log: copies for log, copies in second.items() if log in first}


def is_nowhere(copies: Copies, removed: Set[str] = frozenset()) -> bool:
    """A copy that names one of the `removed` as a member is an old one, and does not count."""
    return not any(
        copy.deleted or (copy.has_records and removed.isdisjoint(copy.members)) for copy in copies.values()
    )


def is_safe_on(copies: Copies, brokers: Collection[str]) -> bool:
    """Whether the log has no other members than these, and most of its members say that they hold it."""
    holders = Counter(copy.members for name, copy in copies.items() if copy.sound and name in brokers)
    return any(
        count >= majority(members) and all(name in brokers for name in members)
        for members, count in holders.items()
    )
