"""Finds out, as a batch is submitted, which of its models their owners have replaced or removed.

A host goes on offering the old build until it has noticed the new file and probed it, and for good if it
refuses that file. A job that copies an FMU and submits at once would get the old build's results. So a host
that offers each model is asked to look at its folder now, and runs on an outdated build say so.
If its hosts are silent, each run's master asks again before that run begins.
"""

import itertools
from collections.abc import Callable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from convoy.broker.base.tasks import Signal
from convoy.broker.cluster.context import Cluster
from convoy.scenario.resolve import build_remarks
from convoy.wire.formats.records import Job
from convoy.wire.messages.hosting import Look, Looked, Message

_PATIENCE_S = 2.0  # a supplier that is silent must not keep a batch from being accepted
_ASKED_HOSTS = 2  # for each model, as one may have died just now
_START_PATIENCE_S = 30.0  # nor must a host whose folder hangs keep a run from beginning
_AGAIN_S = 0.25


class Sight(NamedTuple):
    """The models whose builds were not confirmed."""

    outdated: list[str]
    unheard: list[str]  # their hosts were asked in vain
    unhosted: list[str]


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

    async def look(self, builds: Mapping[str, str]) -> Sight:
        """Whether these builds, by model, are still their owners' files."""
        sight, asked = Sight([], [], []), dict[str, list[str]]()
        for model, sha256 in builds.items():
            supplier, _, name = model.partition("/")
            build = name, sha256
            hosts = [each for each in self._cluster.masters.hosts.serving(supplier) if build in each.models]
            current = [each for each in hosts if each.models[build].current]
            if not current:
                (sight.outdated if hosts else sight.unhosted).append(model)
            able = sorted((each for each in current if each.offer.looks), key=lambda each: each.round_trip_s)
            if able:
                asked[model] = [each.name for each in able[:_ASKED_HOSTS]]
        answers = await self._ask(asked)
        for model, names in asked.items():
            files = [answers[host].builds.get(model.partition("/")[2]) for host in names if host in answers]
            if not files:
                sight.unheard.append(model)
            elif any(each != builds[model] for each in files):
                sight.outdated.append(model)
        return sight

    async def settled(self, job: Job, is_wanted: Callable[[], bool], silent: list[str]) -> Job | None:
        """With no `unheard` models, and with a note on each that needs one. None once it is not wanted.

        Meanwhile it keeps in `silent` the models that it has asked about in vain.
        """
        tasks, notes = self._cluster.tasks, list(job.plan.stated.builds)
        builds = {f"{supplier}/{unit.model}": unit.sha256 for supplier, unit in job.plan.unit_specs()}
        left, until_s = {model: builds[model] for model in job.unheard}, tasks.now_s + _START_PATIENCE_S
        while left and tasks.now_s < until_s:
            sight = await self.look(left)
            notes += (
                build_remarks.replaced(model, builds[model], "as the run began") for model in sight.outdated
            )
            if left := {model: builds[model] for model in (*sight.unheard, *sight.unhosted)}:
                silent[:] = left
                await tasks.sleep(_AGAIN_S)
            if not is_wanted():
                return None
        notes += (build_remarks.unconfirmed(*each) for each in left.items())
        return replace(
            job, unheard=(), plan=replace(job.plan, stated=replace(job.plan.stated, builds=(*notes,)))
        )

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
