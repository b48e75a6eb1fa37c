"""Carries what this broker's runs want of seats to the directory's master, which records who owns them."""

import msgspec

from convoy.broker.cluster.context import Cluster
from convoy.broker.directory.entries import Seated
from convoy.log.model import DIRECTORY
from convoy.master.placement.seat_owners import Arbiter
from convoy.wire.messages.peers import AskSeats, Propose
from convoy.wire.messages.seating import SeatLine

_ASKING_S = 1.0


class SeatRequests:
    """Call `tell` and `decide` every `seat_owners.PERIOD_S`."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._epoch: int | None = None
        self._arbiter: Arbiter | None = None  # while this broker leads the directory, in that epoch
        cluster.masters.seats.record = cluster.directory.seats

    async def tell(self) -> None:
        cluster, masters = self._cluster, self._cluster.masters
        leader = cluster.logs.master(DIRECTORY)
        if leader and (news := masters.seats.news(masters.needs_no_seats, cluster.tasks.now_s)):
            line = await cluster.peers.ask(leader, AskSeats(cluster.name, news), SeatLine, _ASKING_S)
            masters.seats.line = line or SeatLine()

    def answer(self, question: AskSeats) -> SeatLine | None:
        now_s = self._cluster.tasks.now_s
        return self._arbiter.hear(question.broker, question.news, now_s) if self._arbiter else None

    async def decide(self) -> None:
        cluster, log = self._cluster, self._cluster.directory_log
        if self._epoch != log.epoch:
            self._epoch = log.epoch
            self._arbiter = None if log.epoch is None else Arbiter(cluster.tasks.now_s)
        if self._arbiter and (change := self._arbiter.decide(cluster.directory.seats, cluster.tasks.now_s)):
            # Never through another master, whose record may be newer.
            await log.serve(Propose(msgspec.msgpack.encode(Seated(change))))
