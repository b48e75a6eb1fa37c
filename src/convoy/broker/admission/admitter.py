"""Moves the runs of large batches through their stages: see `directory.backlog`.

The directory's master does it in rounds. It asks all brokers how things stand, and proposes one entry.
Nothing here need outlast a change of master, as the directory decides which moves count.
"""

from collections import Counter, defaultdict
from contextlib import suppress
from functools import partial
from math import ceil, exp

import msgspec
from msgspec import Struct

from convoy.broker.admission.shares import Claim, Shares
from convoy.broker.admission.waiting import Waiting
from convoy.broker.base.replica_placement import majority
from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.backlog import Moves, Stage
from convoy.broker.directory.batches import run_id, split
from convoy.broker.directory.entries import Admitted
from convoy.broker.runs import disk_budget
from convoy.broker.runs.local_runs import LocalRuns
from convoy.errors import Refused, Unavailable
from convoy.master.placement.needs import Wait
from convoy.wire.formats.records import Kind
from convoy.wire.messages.peers import Glance
from convoy.wire.messages.status import State

PERIOD_S = 0.1
QUEUE_RUNS = 32  # for each broker: those of a batch that may be admitted, and have yet to get their places
# That is at first. Then it is as many as start in this time, from a quarter of that to three times it.
_QUEUE_S, _LEAST_QUEUE, _MOST_QUEUE = 2.0, 0.25, 3.0
_START_ROUNDS = (
    3  # from admitting a run until it is seen to have started. What they wait is added to that time
)
_ANSWER_S = 1.0
_GLANCES = 1800  # runs times brokers, in one round. Masters tell of ends unasked, so this finds what was lost
_ENDS_S = 2.0  # ends alone are worth an entry only so often
_ASKING_S = 30.0  # a run that has waited longer may lack something that others do not need
_LOOKS_A_SLICE = 250
_IDLE_BRANCHES = 512  # on each broker, so many runs may wait for their parents and hold up no others


class Tally(Struct, array_like=True):
    """Of those of a batch's runs that one broker leads."""

    led: int = 0
    started: int = 0
    asking: dict[str, int] = {}  # these three are as in `Claim`
    held_back: int = 0
    lacking: dict[str, int] = {}

    def add(self, wait: Wait | None, holds_others: bool) -> None:
        """Counts a run. One that waits for nothing has started."""
        self.led += 1
        if wait is None:
            self.started += 1
            return
        self.held_back += bool(wait.lacking)
        for need in wait.lacking:
            self.lacking[need] = self.lacking.get(need, 0) + 1
        for need in wait.asked if holds_others else ():
            self.asking[need] = self.asking.get(need, 0) + 1


class Sight(Struct, array_like=True):
    """A broker's answer to `Glance`."""

    saved: list[str] = []  # of the unopened runs, those whose logs are not empty
    ended: dict[str, Stage] = {}
    tallies: dict[str, Tally] = {}  # by batch


class _End(Struct):
    """As much as is read of a RunStatus."""

    state: State
    warnings: dict[str, msgspec.Raw] = {}

    @property
    def stage(self) -> Stage:
        return Stage.WARNED if self.state == "finished" and self.warnings else Stage[self.state.upper()]


async def answer(cluster: Cluster, held: LocalRuns, question: Glance) -> Sight:
    logs, sight, tasks, directory = cluster.logs, Sight(), cluster.tasks, cluster.directory
    begun = filter(logs.saved_index, dict.fromkeys(question.unopened))
    sight.saved = [run for run in begun if logs.ended(run) or logs.last_index(run, Kind.JOB)]

    def look(run: str) -> None:
        if end := logs.end(run):
            sight.ended[run] = msgspec.msgpack.decode(end.data, type=_End).stage

    own = [r for r in held.ended_lately if split(r)[0] in directory.backlogs and not directory.is_table(r)]
    held.ended_lately.clear()
    await tasks.sliced(
        list(dict.fromkeys([*own, *filter(logs.ended, question.opened)])), _LOOKS_A_SLICE, look
    )
    for run in held.room.waiting:
        wait = Wait(lacking=rest.suppliers) if (rest := held.room.rests.get(run)) else Wait()
        sight.tallies.setdefault(run.rpartition("-")[0], Tally()).add(wait, False)
    for number, run in enumerate(held.branches.waiting):
        tally = sight.tallies.setdefault(run.rpartition("-")[0], Tally())
        tally.add(None if number < _IDLE_BRANCHES else Wait(), False)
    for run, since_s in held.led.items():
        tally = sight.tallies.setdefault(run.rpartition("-")[0], Tally())
        tally.add(cluster.masters.awaited(run), tasks.now_s - since_s < _ASKING_S)
    return sight


class Admitter:
    """Call `review` every PERIOD_S."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._directory = cluster.directory
        self._shares = Shares()
        self._reviewed_s = self._proposed_s = cluster.tasks.now_s
        self._ended: dict[str, Stage] = {}  # that the directory has yet to hear of
        self._unasked: list[str] = []  # open runs whose turn in a `Glance` is yet to come
        self._queue = 1.0  # times QUEUE_RUNS
        self._waiting: dict[str, Waiting] = {}  # by batch

    async def review(self) -> None:
        cluster, directory = self._cluster, self._directory
        if cluster.directory_log.epoch is None:
            return
        batches = [batch for batch, each in directory.backlogs.items() if not each.is_over]
        self._waiting = {
            batch: self._waiting.get(batch) or Waiting(directory.batches[batch].details.later)
            for batch in batches
        }
        if not batches:
            self._queue, self._reviewed_s, self._ended = 1.0, cluster.tasks.now_s, {}
            return
        self._ended = {run: stage for run, stage in self._ended.items() if self._may_end(run, stage)}
        sights = await self._glance(batches)
        moves: defaultdict[str, Moves] = defaultdict(Moves)
        for batch, index in map(split, sorted({run for sight in sights for run in sight.saved})):
            moves[batch].opened.append(index or 0)
        for sight in sights:
            self._ended |= sight.ended
        claims, now_s = self._claims(sights), cluster.tasks.now_s
        self._shares.note(claims, now_s - self._reviewed_s)
        round_s = now_s - self._reviewed_s
        queue_s = _QUEUE_S + _START_ROUNDS * min(max(round_s - PERIOD_S, 0.0), 2 * _ANSWER_S)
        self._queue *= exp(-round_s / (2 * queue_s))
        self._reviewed_s = now_s
        with suppress(Refused, Unavailable):  # the rest wait for disks or brokers
            self._admit(claims, moves)
        if moves or (self._ended and now_s >= self._proposed_s + _ENDS_S):
            for run, stage in self._ended.items():
                batch, index = split(run)
                moves[batch].ended[index or 0] = stage
            self._proposed_s = now_s
            await cluster.directory_log.propose(Admitted(dict(moves)))

    def _may_end(self, run: str, stage: Stage) -> bool:
        return self._is_open(run) and not self._directory.is_lost_end(run, stage)

    def _is_open(self, run: str) -> bool:
        return self._directory.stage(run) is Stage.OPEN

    async def _glance(self, batches: list[str]) -> list[Sight]:
        """An unopened run is asked of its likely master. By turns, every live run is asked of all brokers."""
        cluster, willing, is_through = self._cluster, self._cluster.peers.willing(), not self._unasked
        unopened: defaultdict[str | None, list[str]] = defaultdict(list)  # by broker, or None for all
        for batch in batches:
            backlog = self._directory.backlogs[batch]
            for index in backlog.at(Stage.ADMITTED):
                likely = next(filter(willing.__contains__, backlog.members[index]), None)
                unopened[likely].append(run_id(batch, index))
            if is_through:
                self._unasked += (run_id(batch, index) for index in backlog.live)
        count = max(_GLANCES // len(cluster.peers.beats), 1)
        asked_now, self._unasked[-count:] = self._unasked[-count:], []
        stages = {run: self._directory.stage(run) for run in asked_now if run not in self._ended}
        unopened[None] += [run for run, stage in stages.items() if stage is Stage.ADMITTED]
        opened = [run for run, stage in stages.items() if stage is Stage.OPEN]
        questions = {peer: Glance(unopened[peer] + unopened[None], opened) for peer in cluster.peers.beats}
        asked = [
            cluster.tasks.spawn(cluster.peers.ask(peer, questions[peer], Sight, _ANSWER_S))
            for peer in sorted(questions)
        ]
        return [sight for each in asked if (sight := await each)]

    def _claims(self, sights: list[Sight]) -> list[Claim]:
        """The oldest batch first. Small batches count too, though none of their runs waits here."""
        directory = self._directory
        led, started, asking = Counter[str](), Counter[str](), defaultdict[str, Counter[str]](Counter)
        held_back, lacking = Counter[str](), defaultdict[str, Counter[str]](Counter)
        for sight in sights:
            for batch_id, tally in sight.tallies.items():
                led[batch_id] += tally.led
                started[batch_id] += tally.started
                asking[batch_id].update(tally.asking)
                held_back[batch_id] += tally.held_back
                lacking[batch_id].update(tally.lacking)
        ended = Counter(run.rpartition("-")[0] for run in self._ended if self._is_open(run))
        active = {*asking, *(batch for batch, each in directory.backlogs.items() if each.waiting)}
        claims = []
        for batch in sorted(
            (directory.batches[each] for each in active if each in directory.batches),
            key=lambda batch: (batch.submitted_at, batch.id),
        ):
            who = batch.customer, batch.submitted_by or ""
            claim = Claim(batch.id, *who, batch.priority, started[batch.id], asking[batch.id])
            backlog, waiting = directory.backlogs.get(batch.id), self._waiting.get(batch.id)
            if backlog and waiting and batch.id not in directory.pauses:
                able = len(backlog.live) - ended[batch.id] - self._count_stranded(batch.id)
                claim = claim._replace(
                    unstarted=max(able - claim.started, 0),
                    coming=max(able - led[batch.id], 0),
                    held_back=held_back[batch.id],
                    lacking=lacking[batch.id],
                    needs=waiting.needs,
                    first_waiting=partial(waiting.first, backlog),
                )
            claims.append(claim)
        return claims

    def _count_stranded(self, batch: str) -> int:
        """Its unended runs that have lost their majority. They ask no host for anything."""
        directory = self._directory
        if not (away := directory.brokers.keys() - self._cluster.peers.willing().keys()):
            return 0
        runs = (run_id(batch, index) for index in directory.backlogs[batch].live)
        counts = Counter(directory.slot(run)[1].members for run in runs if run not in self._ended)
        return sum(
            count
            for members, count in counts.items()
            if not away.isdisjoint(members)
            and (len(set(members) - away) < majority(members) or not self._would_work(members))
        )

    def _admit(self, claims: list[Claim], moves: defaultdict[str, Moves]) -> None:
        cluster, directory, placer = self._cluster, self._directory, None
        first_runs = QUEUE_RUNS * len(cluster.peers.willing())
        queue_runs = max(round(first_runs * min(self._queue, _MOST_QUEUE)), ceil(first_runs * _LEAST_QUEUE))
        for batch_id, indexes in self._shares.deal(claims, directory.shares, queue_runs):
            batch, placer = directory.batches[batch_id], placer or disk_budget.placer(cluster)
            with suppress(Refused):  # smaller runs of another batch may still fit
                for index in indexes:
                    kind = batch.kind(index)
                    members = placer.place(run_id(batch_id, index), kind.size_bytes, kind.loops)
                    if self._would_work(members):
                        moves[batch_id].admitted[index] = members
                        self._queue += 0.5 / max(first_runs, 1)

    def _would_work(self, members: tuple[str, ...]) -> bool:
        """The choice is final. Beside a dead member, brokers that have not caught up may never get a vote."""
        peers, names = self._cluster.peers, set(members)
        caught_up = [beat for beat in peers.ready(names).values() if names <= beat.brokers.keys()]
        if len(peers.willing(names)) == len(names) or len(caught_up) >= majority(members):
            return True
        return self._cluster.logs.could_begin(members)
