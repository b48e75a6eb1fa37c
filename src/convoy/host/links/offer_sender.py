"""Tells one broker of a host's offers, and sends it each interface only once. It does no I/O."""

from collections import deque
from collections.abc import Iterator

from msgspec import msgpack, structs

from convoy.scenario.model.interface import Interface
from convoy.wire.messages import offers
from convoy.wire.messages.hosting import Build, Interfaces, Offer, Offered, OfferHeard
from convoy.wire.messages.offers import build_of

NO_ROOM = (
    "a broker has no room for it, as the offers of all this supplier's hosts are past its limit; "
    "offer fewer models, or publish fewer `values`, `parameters` or `outputs`"
)


class OfferSender:
    """For one connection. After any other call, send what `due` gives."""

    def __init__(self) -> None:
        self.lacking: list[Build] = []  # what the broker has left out
        self._newest: Offer | None = None
        self._is_due = self._asks_for_room = False
        self._sent: dict[Build, tuple[Interface, int]] = {}  # each with its size
        self._unanswered: deque[type[Interfaces | Offer]] = deque()

    @property
    def is_settled(self) -> bool:
        """Whether the broker has taken in the newest offer."""
        return bool(self._newest) and not (self._is_due or self._unanswered)

    def offer(self, offer: Offer) -> None:
        """It replaces any that has yet to go."""
        self._newest, self._is_due = offers.with_needs(offer), True

    def hear(self, answer: OfferHeard) -> None:
        if self._unanswered and self._unanswered.popleft() is Offer:
            self.lacking = answer.lacking
        if self._asks_for_room:
            self._asks_for_room = False
            self._offer_again(answer.room_bytes)

    def ask_for_room(self) -> None:
        """Call it now and then, so that what was left out is offered again once it fits."""
        self._asks_for_room = bool(self.lacking and self.is_settled)

    def _offer_again(self, room_bytes: int) -> None:
        for build in filter(self._sent.__contains__, self.lacking):
            if (cost_bytes := offers.most_cost_bytes(self._sent[build][1])) <= room_bytes:
                room_bytes, self._is_due = room_bytes - cost_bytes, True
                del self._sent[build]

    def due(self) -> Iterator[Interfaces | Offer]:
        """Only one message of interfaces is under way at a time, so that none pile up at the broker."""
        if not (self._newest and (self._is_due or self._asks_for_room)) or Interfaces in self._unanswered:
            return
        message = self._next(self._newest) if self._is_due else Interfaces([])
        self._unanswered.append(type(message))
        yield message

    def _next(self, offer: Offer) -> Interfaces | Offer:
        fresh, size_bytes = dict[Build, bytes](), 0
        for interface in (each.interface for each in offer.models):
            if (build := build_of(interface)) not in self._sent or self._sent[build][0] != interface:
                fresh[build] = encoded = msgpack.encode(interface)
                self._sent[build] = interface, len(encoded)
                if (size_bytes := size_bytes + len(encoded)) >= offers.PART_BYTES:
                    return Interfaces(list(fresh.values()))
        builds = [build_of(each.interface) for each in offer.models]
        self._sent, self._is_due = {build: self._sent[build] for build in builds}, False
        models = [each if build_of(each.interface) in fresh else _named(each) for each in offer.models]
        return structs.replace(offer, models=models)


def _named(offered: Offered) -> Offered:
    interface = Interface(offered.interface.supplier, *build_of(offered.interface), "", "")
    return structs.replace(offered, interface=interface, sent_ahead=True)
