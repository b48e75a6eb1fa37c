"""Finds out, as a batch is submitted, which of its models their owners have replaced or removed.

A host goes on offering the old build until it has noticed the new file and probed it, and for good if it
refuses that file. A job that copies an FMU and submits at once would get the old build's results. So a host
that offers each model is asked to look at its folder now, and runs on an outdated build say so.
"""

import itertools
from collections.abc import Callable, Iterable

from convoy.broker.base.tasks import Signal
from convoy.broker.cluster.context import Cluster
from convoy.wire.messages.hosting import Look, Looked, Message

_PATIENCE_S = 2.0  # a supplier that is silent must not keep a batch from being accepted
_ASKED_HOSTS = 2  # for each model, as one may have died just now


class CurrentBuilds:
    """One broker's questions to hosts about their files."""

    def __init__(self, cluster: Cluster, send: Callable[[str, Message], None]) -> None:
        self._cluster, self._send = cluster, send
        self._numbers = itertools.count()
        self._answers: dict[int, dict[str, Looked]] = {}  # by open question and host
        self._answered = Signal(cluster.tasks)

    def hear(self, host: str, answer: Looked) -> None:
        if answer.number in self._answers:
            self._answers[answer.number][host] = answer
            self._answered.fire()

    async def outdated(self, models: Iterable[str]) -> list[str]:
        """Those whose build, as an unpinned unit would get it, is no longer their owner's file."""
        found, asked, builds = list[str](), dict[str, list[str]](), dict[str, tuple[str, str]]()
        for model in models:
            supplier, _, name = model.partition("/")
            build = builds[model] = name, self._cluster.catalogue.current_build(model)
            hosts = [each for each in self._cluster.masters.hosts.serving(supplier) if build in each.models]
            current = [each for each in hosts if each.models[build].current]
            if hosts and not current:
                found.append(model)
            able = sorted((each for each in current if each.offer.looks), key=lambda each: each.round_trip_s)
            if able:
                asked[model] = [each.name for each in able[:_ASKED_HOSTS]]
        answers = await self._ask(asked)
        for model, (name, sha256) in builds.items():
            files = (answers[host].builds for host in asked.get(model, ()) if host in answers)
            if any(each.get(name) != sha256 for each in files):
                found.append(model)
        return found

    async def _ask(self, asked: dict[str, list[str]]) -> dict[str, Looked]:
        """Of these hosts, by model. Returns once one of each model's has answered."""
        number = next(self._numbers)
        answers = self._answers[number] = {}
        try:
            for host in dict.fromkeys(itertools.chain(*asked.values())):
                self._send(
                    host, Look(number, [m.partition("/")[2] for m, hosts in asked.items() if host in hosts])
                )
            await self._answered.until(
                lambda: all(answers.keys() & hosts for hosts in asked.values()), _PATIENCE_S
            )
        finally:
            del self._answers[number]
        return answers
