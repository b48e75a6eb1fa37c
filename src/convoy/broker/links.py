"""A broker's links, by the role of the party at the other end. Each role's messages are a type of its own,
so a party that speaks out of its role only gets its link closed."""

import logging
import time
from collections import deque
from functools import cached_property, partial

from msgspec import DecodeError, Raw, Struct, ValidationError, msgpack, structs

from convoy import capabilities
from convoy.broker.base import own_hosts
from convoy.broker.broker import Broker
from convoy.broker.departures import Departures
from convoy.broker.inbox import Inbox
from convoy.broker.storage.sqlite_store import Damaged
from convoy.broker.takeover_priority import TakeoverPriority
from convoy.errors import Refused
from convoy.log.messages import BriefEnvelope, Envelope
from convoy.master.copies.roster import run_of
from convoy.scenario.model import own_models
from convoy.shares import Owner
from convoy.wire.link.abridging import Abridging
from convoy.wire.link.channel import Link
from convoy.wire.link.parcels import PIECE_BYTES, is_of_unknown_kind
from convoy.wire.messages.admin import AnyRequest
from convoy.wire.messages.hosting import Interfaces, Load, Looked, Message, Offer
from convoy.wire.messages.peers import Beat, BriefBeat, PeerMessage, State
from convoy.wire.messages.receipts import Receipt, Receipts
from convoy.wire.messages.requests import MAX_OPEN_REQUESTS, Failure, Given, Reply, Rows, SharedTable, Shown
from convoy.wire.messages.saved_inputs import SavedInputs
from convoy.wire.messages.seating import Ledger
from convoy.wire.messages.stepping import (
    Attached,
    Declined,
    Failed,
    ForCopy,
    FromHost,
    Inputs,
    Reading,
    Strays,
)
from convoy.wire.trust.identity import Identity

log = logging.getLogger(__name__)

_REQUESTS_AT_ONCE = 8
_UNREAD_BYTES = 8 << 20
_UNREAD_FAILURES = 1000
# For all the links of one person's credentials:
PARTY_LINKS = 512
PARTY_REQUEST_BYTES = 256 << 20  # of requests that are arriving, waiting or being worked on
_MOST_GROWTH = 32  # of a request in being decoded, if it is all tiny values
_PARTY_REQUESTS_AT_ONCE = 64
_PARTY_UNREAD_BYTES = 128 << 20
_OVER_BUDGET = f"the open requests of these credentials would take over {PARTY_REQUEST_BYTES >> 20} MiB"

_SMALL_BLOCK_BYTES = 8192
INBOX_BYTES = 256 << 20  # of all hosts' messages
_DECODED_BYTES = 256  # what a message takes beyond its bytes
# Their lists can take many times their bytes once decoded, so they wait encoded.
_GROWING = frozenset(
    {Declined, Offer, Interfaces, Looked, Receipts, Ledger, Strays, Reading, Attached, Failed}
)
_Arrival = tuple[Link, FromHost | bytes, int]  # with the bytes that it counts as
_decode_from_host = msgpack.Decoder(FromHost).decode


class PeerLinks:
    """Both brokers of a pair dial, as either may know of the other first. The newest link is used."""

    message_type = Envelope | BriefEnvelope | PeerMessage | BriefBeat
    broker: Broker

    def __init__(self) -> None:
        self._links: dict[str, list[Link]] = {}
        self._received_bytes: dict[Link, int] = {}  # by the last tick
        self._told: dict[Link, State] = {}  # in the last beat
        self._waiting_beats: dict[Link, BriefBeat | None] = {}  # for the next envelope, on links that rest
        self._envelopes: dict[Link, Abridging[Envelope, BriefEnvelope]] = {}
        self._beats: dict[Link, Abridging[Beat, BriefBeat]] = {}

    def tick(self) -> None:
        """On a slow network, heartbeats can wait for seconds behind one large record."""
        before = self._received_bytes
        self._received_bytes = {link: link.received_bytes for links in self._links.values() for link in links}
        for link, size_bytes in self._received_bytes.items():
            if size_bytes - before.get(link, 0) >= PIECE_BYTES:
                self.broker.cluster.logs.peer_arriving(link.peer.name)

    def in_touch(self) -> set[str]:
        """A killed peer's link closes some time before the logs give it up."""
        return self.broker.cluster.logs.alive().intersection(self._links)

    def send(self, peer: str, message: Envelope | PeerMessage, bulk: bool = False) -> None:
        if not (links := self._links.get(peer)):
            return
        link = links[-1]
        if type(message) is Envelope:
            if beat := self._waiting_beats.pop(link, None):
                link.send(beat)
            if message.rests:
                self._waiting_beats[link] = None
            link.send(self._envelopes[link].abridged(message))
        elif type(message) is Beat:
            routine = self._told.get(link) == message.state == "up"  # it goes with the log's next heartbeat
            self._told[link] = message.state
            abridged = self._beats[link].abridged(message)
            if link in self._waiting_beats:
                self._waiting_beats[link] = abridged if isinstance(abridged, BriefBeat) else None
            if not self._waiting_beats.get(link):
                (link.send_along if routine else link.send)(abridged)
        else:
            (link.send_bulk if bulk else link.send)(message)

    def close_unwelcome(self) -> None:
        for link in [link for links in self._links.values() for link in links]:
            if not self.broker.admits(link.peer):
                link.close("this broker was removed from the cluster")

    def connected(self, link: Link) -> None:
        link.spare_keepalives()
        self._envelopes[link], self._beats[link] = (
            Abridging(Envelope, BriefEnvelope),
            Abridging(Beat, BriefBeat),
        )
        self._links.setdefault(link.peer.name, []).append(link)
        self.broker.peer_connected(link.peer.name, link.software)
        if not link.software.capabilities.issuperset(adopted := self.broker.cluster.directory.adopted):
            link.close(f"the cluster needs {capabilities.lack(adopted, link.software, link.peer.name)}")

    def received(self, link: Link, message: Envelope | BriefEnvelope | PeerMessage | BriefBeat) -> None:
        if isinstance(message, BriefEnvelope):
            message = self._envelopes[link].restored(message)
        elif isinstance(message, BriefBeat):
            message = self._beats[link].restored(message)
        elif isinstance(message, Envelope):
            self._envelopes[link].received = structs.replace(message, messages=[])
        elif isinstance(message, Beat):
            self._beats[link].received = message
        try:
            if isinstance(message, Envelope):
                self.broker.cluster.logs.receive(link.peer.name, message)
            else:
                self.broker.from_peer(link.peer.name, message)
        except Damaged:
            link.close("the broker's store is damaged")
        except Refused as error:
            log.error("%s", error)
            link.close(str(error))

    def disconnected(self, link: Link) -> None:
        links = self._links[link.peer.name]
        links.remove(link)
        self._told.pop(link, None)
        self._waiting_beats.pop(link, None)
        del self._envelopes[link], self._beats[link]
        if not links:
            del self._links[link.peer.name]
            self.broker.peer_lost(link.peer.name)


class HostLinks:
    """One link for each host. All but heartbeats wait in the inbox."""

    message_type = FromHost
    broker: Broker

    def __init__(self) -> None:
        self._links: dict[str, Link] = {}
        self.inbox = Inbox(self._take)
        self._waiting_bytes = 0  # in the inbox, or held before it
        self.takeover_priority: TakeoverPriority[tuple[_Arrival, Owner | None]] = TakeoverPriority(
            lambda held: self.inbox.put(*held)
        )

    def send(self, host: str, message: Message) -> None:
        if link := self._links.get(host):
            bulk = message if type(message) is Inputs and message.bulk else None
            is_small = bulk and len(bulk.rows) <= _SMALL_BLOCK_BYTES and not link.backlog_bytes
            if bulk and is_small and self._departures.join(host, bulk):
                return
            self._departures.send_now(host)
            if bulk or type(message) is SavedInputs:
                link.send_bulk(message)
            else:
                link.send(message, self.inbox.gathering_s)
            self._watch_room(link)

    def _send_all(self, host: str, messages: list[Inputs]) -> None:
        if link := self._links.get(host):
            link.send_all(messages)
            self._watch_room(link)

    def _watch_room(self, link: Link) -> None:
        if link.is_full and not link.on_room:
            self.broker.cluster.masters.host_backlogged(link.peer.name, True)
            link.on_room = partial(self._note_room, link)

    @cached_property
    def _departures(self) -> Departures:
        return Departures(self.broker.cluster.masters.switchboard, self._send_all)

    def _note_room(self, link: Link) -> None:
        if self._links.get(link.peer.name) is link and not link.on_room:
            self.broker.cluster.masters.host_backlogged(link.peer.name, False)

    def close_all(self, reason: str) -> None:
        for link in list(self._links.values()):
            link.close(reason)

    def require_room(self, host: Identity) -> None:
        """No operator has counted a customer's own hosts, as invitations count a supplier's."""
        others = (name for name, link in self._links.items() if link.peer.company == host.company)
        if own_models.is_own(host.name) and len({host.name, *others}) > own_hosts.MOST_HOSTS:
            raise Refused(f"{host.company} hosts its own models in {own_hosts.MOST_HOSTS} programs already")

    def connected(self, link: Link) -> None:
        if earlier := self._links.get(link.peer.name):
            earlier.close("the host connected again; are two hosts using the same credentials?")
        link.spare_keepalives()
        self._links[link.peer.name] = link
        self.inbox.shares = self.broker.cluster.masters.shares
        self.broker.host_connected(link.peer, time.monotonic(), link.software)
        link.on_arriving = partial(self.broker.cluster.masters.host_arriving, link.peer.name)
        # The rows of lent loops pass the inbox by, as they take less time than it would.
        link.sift = partial(self.broker.cluster.masters.route, link.peer.name, time.monotonic)
        log.info("host connected", extra={"host": link.peer.name, "supplier": link.peer.company})

    def received(self, link: Link, message: FromHost) -> None:
        if is_own := own_models.is_own(link.peer.name):
            if (screened := own_hosts.screened(message)) is None:
                return
            message = screened
        if type(message) is Load:
            link.rest(message.rest_s)
            self._take((link, message, 0), time.monotonic())
            return
        encoded = msgpack.encode(message) if type(message) in _GROWING else b""
        size_bytes = _DECODED_BYTES + max(link.parcel_bytes // link.parcel_messages, len(encoded))
        self._waiting_bytes += size_bytes
        arrival = link, encoded or message, size_bytes
        owner: Owner | None = None
        if is_own:
            owner = own_models.company_of(link.peer.company), ""
        elif isinstance(message, ForCopy):
            batch = self.broker.cluster.directory.batches.get(message.copy.partition("-")[0])
            owner = (batch.customer, batch.submitted_by) if batch else None
        elif type(message) is Interfaces:  # its host awaits the answer, so others may overtake it
            owner = link.peer.company, ""
        if self.takeover_priority.holding and self._can_wait(message):
            self.takeover_priority.hold((arrival, owner))
        else:
            self.inbox.put(arrival, owner)
        # Nothing is read meanwhile, so hosts that send faster than this broker works wait for their sockets.
        while self._waiting_bytes > INBOX_BYTES:
            if not self.inbox.take_oldest():
                self.takeover_priority.release()

    def _can_wait(self, message: FromHost) -> bool:
        if not isinstance(message, ForCopy):
            return False
        return run_of(message.copy) not in self.broker.held.inherited_steps

    def _take(self, arrival: _Arrival, now_s: float) -> None:
        link, message, size_bytes = arrival
        self._waiting_bytes -= size_bytes
        if link.closed:
            return  # as if the connection had dropped a moment sooner
        try:
            if isinstance(message, bytes):
                message = _decode_from_host(message)
            if isinstance(message, Interfaces):
                self.broker.cluster.catalogue.offers.take_ahead(
                    link.peer.company, link.peer.name, message.encoded
                )
            else:
                self.broker.from_host(link.peer, message, now_s)
            if type(message) is Offer or type(message) is Interfaces:
                link.send(self.broker.cluster.catalogue.offers.answer(link.peer.company, link.peer.name))
        except Refused as error:
            link.close(str(error))
        except Damaged:  # no bug: the disk's driver has the broker begin again, and says why
            link.close("the broker's store is damaged")
        except Exception:
            link.handler_failed()

    def disconnected(self, link: Link) -> None:
        if self._links.get(link.peer.name) is link:
            del self._links[link.peer.name]
            self._departures.forget(link.peer.name)
            self.broker.host_lost(link.peer.name, time.monotonic())
            log.warning("host lost", extra={"host": link.peer.name, "reason": link.close_reason})


class _Outline(Struct):
    """What can be read of any request without building its values."""

    type: str
    id: int = 0
    scenarios: Raw = Raw()  # bytes, which take no more memory once decoded


_decode_outline = msgpack.Decoder(_Outline).decode
_decode_request = msgpack.Decoder(AnyRequest | Shown).decode


def _request_if_known(link: Link, data: Raw) -> AnyRequest | Shown | None:
    try:
        request: AnyRequest | Shown = _decode_request(data)
    except ValidationError as error:
        if link.software == capabilities.OURS or not is_of_unknown_kind(error):
            raise
        return None
    return request


class _Client:
    """The open requests of one link."""

    def __init__(self, party: "_Party") -> None:
        self.party = party
        self.waiting: deque[tuple[AnyRequest, int]] = deque()  # each with its size
        self.working = 0
        self.put_off = 0  # requests in a row that were turned away while replies were unread
        self.keeps_receipts = False
        self.receipt: Receipt | None = None  # the last that it was given


class _Party:
    """All that one person's credentials have this broker hold, over any number of links."""

    def __init__(self) -> None:
        self.links: set[Link] = set()
        self.turns: dict[Link, _Client] = {}  # those with requests that wait, longest unserved first
        self.working = 0  # this and the next also count for links that have closed
        self.request_bytes = 0

    @property
    def is_over_budget(self) -> bool:
        return self.request_bytes + sum(link.arriving_bytes for link in self.links) > PARTY_REQUEST_BYTES

    @property
    def may_begin(self) -> bool:
        unread_bytes = sum(link.backlog_bytes for link in self.links)
        return self.working < _PARTY_REQUESTS_AT_ONCE and unread_bytes < _PARTY_UNREAD_BYTES


class ClientLinks:
    """Customers and operators. One that does not read its replies waits, with only a few held here."""

    message_type = Raw  # decoded here, once it is known to fit the budget
    broker: Broker

    def __init__(self) -> None:
        self._clients: dict[Link, _Client] = {}
        self._parties: dict[Identity, _Party] = {}

    def close_all(self, reason: str) -> None:
        for link in list(self._clients):
            link.close(reason)

    def connected(self, link: Link) -> None:
        party = self._parties.setdefault(link.peer, _Party())
        self._clients[link] = _Client(party)
        party.links.add(link)
        link.on_arriving = partial(self._arriving, link, party)
        if len(party.links) > PARTY_LINKS:
            link.close(f"these credentials have {PARTY_LINKS} connections to this broker already")

    def _arriving(self, link: Link, party: _Party) -> None:
        """Half a message cannot be answered. Its sender tries again, as after any lost link."""
        if link.arriving_bytes and party.is_over_budget:
            link.close(_OVER_BUDGET)

    def received(self, link: Link, data: Raw) -> None:
        try:
            self._take(link, data)
        except Damaged:
            link.close("the broker's store is damaged")
        except (DecodeError, UnicodeDecodeError, RecursionError, Refused) as error:
            link.close(f"malformed request: {str(error)[:200]!r}")

    def _take(self, link: Link, data: Raw) -> None:
        client, outline = self._clients[link], _decode_outline(data)
        party, packed_bytes = client.party, len(outline.scenarios)
        size_bytes = packed_bytes + (len(data) - packed_bytes) * _MOST_GROWTH
        if size_bytes > PARTY_REQUEST_BYTES:
            self._put_off(link, outline, "the request names too much; ask for it in parts", refused=True)
        elif len(client.waiting) + client.working >= MAX_OPEN_REQUESTS:
            self._put_off(link, outline, f"more than {MAX_OPEN_REQUESTS} requests are open")
        elif party.request_bytes + size_bytes > PARTY_REQUEST_BYTES and outline.type != Shown.__name__:
            self._put_off(link, outline, _OVER_BUDGET)
        elif (request := _request_if_known(link, data)) is None:
            reason = f"this broker (Convoy {capabilities.VERSION}) does not know that request; upgrade it"
            self._put_off(link, outline, reason, refused=True)
        elif isinstance(request, Shown):
            if not client.keeps_receipts:  # once, as each may cost a look at the disk
                self.broker.receipts.check(request.receipts)
            client.keeps_receipts = True
        else:
            party.request_bytes += size_bytes
            client.waiting.append((request, size_bytes))
            party.turns[link] = client
            self._serve(party)

    def _put_off(self, link: Link, request: _Outline, reason: str, refused: bool = False) -> None:
        """Even these answers would pile up for one who goes on asking and never reads."""
        client = self._clients[link]
        client.put_off = client.put_off + 1 if link.backlog_bytes else 0
        if client.put_off > _UNREAD_FAILURES:
            link.close(reason)
        else:
            link.send(Failure(reason, refused, id=request.id))

    def disconnected(self, link: Link) -> None:
        client = self._clients.pop(link)
        client.party.links.remove(link)
        client.party.turns.pop(link, None)
        client.party.request_bytes -= sum(size_bytes for _, size_bytes in client.waiting)

    def tick(self) -> None:
        for who, party in list(self._parties.items()):
            self._serve(party)
            if not (party.links or party.working):
                del self._parties[who]

    def _serve(self, party: _Party) -> None:
        def is_ready(link: Link) -> bool:
            has_room = party.turns[link].working < _REQUESTS_AT_ONCE and link.backlog_bytes < _UNREAD_BYTES
            return has_room and not link.closed

        while (link := next(filter(is_ready, party.turns), None)) and party.may_begin:
            client = party.turns.pop(link)
            if len(client.waiting) > 1:
                party.turns[link] = client
            self._begin(link, client, *client.waiting.popleft())

    def _begin(self, link: Link, client: _Client, request: AnyRequest, size_bytes: int) -> None:
        def replied(reply: Reply) -> None:
            client.working -= 1
            party.working -= 1
            party.request_bytes -= size_bytes
            receipt = self.broker.receipts.for_clients() if client.keeps_receipts else None
            if receipt and receipt is not client.receipt:
                client.receipt = receipt
                link.send(Given(receipt))
            (link.send_bulk if isinstance(reply, Rows | SharedTable) else link.send)(reply)
            self._serve(party)

        party = client.party
        client.working += 1
        party.working += 1
        self.broker.ask(link.peer, request, lambda: link.closed).then(replied)
