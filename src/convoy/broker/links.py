"""A broker's links, by the role of the party at the other end. Each role's messages are a type of its own,
so a party that speaks out of its role only gets its link closed."""

import logging
import time
from collections import deque
from functools import partial

from convoy.broker.core import Broker
from convoy.broker.disk import Damaged
from convoy.broker.inbox import Inbox
from convoy.broker.right_of_way import RightOfWay
from convoy.errors import Refused
from convoy.log.messages import Envelope
from convoy.master.copies.roster import run_of
from convoy.wire.channel import PIECE_BYTES
from convoy.wire.hosting import Load, Message
from convoy.wire.link import Link
from convoy.wire.peers import Beat, PeerMessage, State
from convoy.wire.receipts import Receipt
from convoy.wire.requests import (
    MAX_OPEN_REQUESTS,
    AnyRequest,
    Failure,
    Given,
    Reply,
    Rows,
    SharedTable,
    Shown,
)
from convoy.wire.stepping import ForCopy, FromHost

log = logging.getLogger(__name__)

_REQUESTS_AT_ONCE = 8
_UNREAD_BYTES = 8 << 20


class PeerLinks:
    """Both brokers of a pair dial, as either may know of the other first. The newest link is used."""

    message_type = Envelope | PeerMessage
    broker: Broker

    def __init__(self) -> None:
        self._links: dict[str, list[Link]] = {}
        self._received_bytes: dict[Link, int] = {}  # by the last tick
        self._told: dict[Link, State] = {}  # in the last beat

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
        if type(message) is Beat:
            routine = self._told.get(link) == message.state == "up"  # it goes with the log's next heartbeat
            self._told[link] = message.state
            (link.send_along if routine else link.send)(message)
        else:
            (link.send_bulk if bulk else link.send)(message)

    def close_unwelcome(self) -> None:
        for link in [link for links in self._links.values() for link in links]:
            if not self.broker.admits(link.peer):
                link.close("this broker was removed from the cluster")

    def connected(self, link: Link) -> None:
        link.spare_keepalives()
        self._links.setdefault(link.peer.name, []).append(link)
        self.broker.peer_connected(link.peer.name)

    def received(self, link: Link, message: Envelope | PeerMessage) -> None:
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
        self.right_of_way = RightOfWay(self.inbox.put)

    def send(self, host: str, message: Message) -> None:
        if link := self._links.get(host):
            if getattr(message, "bulk", False):
                link.send_bulk(message)
            else:
                link.send(message, self.inbox.gathering_s)
            if link.is_full and not link.on_room:
                self.broker.cluster.masters.host_backlogged(host, True)
                link.on_room = partial(self._note_room, link)

    def _note_room(self, link: Link) -> None:
        if self._links.get(link.peer.name) is link and not link.on_room:
            self.broker.cluster.masters.host_backlogged(link.peer.name, False)

    def close_all(self, reason: str) -> None:
        for link in list(self._links.values()):
            link.close(reason)

    def connected(self, link: Link) -> None:
        if earlier := self._links.get(link.peer.name):
            earlier.close("the host connected again; are two hosts using the same credentials?")
        link.spare_keepalives()
        self._links[link.peer.name] = link
        self.broker.host_connected(link.peer, time.monotonic())
        link.on_arriving = partial(self.broker.cluster.masters.host_arriving, link.peer.name)
        log.info("host connected", extra={"host": link.peer.name, "supplier": link.peer.company})

    def received(self, link: Link, message: FromHost) -> None:
        if type(message) is Load:
            self._take((link, message), time.monotonic())
        elif self.right_of_way.holding and self._can_wait(message):
            self.right_of_way.hold((link, message))
        else:
            self.inbox.put((link, message))

    def _can_wait(self, message: FromHost) -> bool:
        if not isinstance(message, ForCopy):
            return False
        return run_of(message.copy) not in self.broker.held.inherited_steps

    def _take(self, arrival: tuple[Link, FromHost], now_s: float) -> None:
        link, message = arrival
        if link.closed:
            return  # as if the connection had dropped a moment sooner
        try:
            self.broker.from_host(link.peer, message, now_s)
        except Refused as error:
            link.close(str(error))
        except Damaged:  # no bug: the disk's driver has the broker begin again, and says why
            link.close("the broker's store is damaged")
        except Exception:
            link.handler_failed()

    def disconnected(self, link: Link) -> None:
        if self._links.get(link.peer.name) is link:
            del self._links[link.peer.name]
            self.broker.host_lost(link.peer.name, time.monotonic())
            log.warning("host lost", extra={"host": link.peer.name, "reason": link.close_reason})


class _Client:
    """The open requests of one link."""

    def __init__(self) -> None:
        self.waiting: deque[AnyRequest] = deque()
        self.working = 0
        self.keeps_receipts = False
        self.receipt: Receipt | None = None  # the last that it was given


class ClientLinks:
    """Customers and operators. One that does not read its replies waits, with only a few held here."""

    message_type = AnyRequest | Shown
    broker: Broker

    def __init__(self) -> None:
        self._clients: dict[Link, _Client] = {}

    def close_all(self, reason: str) -> None:
        for link in list(self._clients):
            link.close(reason)

    def connected(self, link: Link) -> None:
        self._clients[link] = _Client()

    def received(self, link: Link, request: AnyRequest | Shown) -> None:
        client = self._clients[link]
        if isinstance(request, Shown):
            if not client.keeps_receipts:  # once, as each may cost a look at the disk
                self.broker.receipts.check(request.receipts)
            client.keeps_receipts = True
        elif len(client.waiting) + client.working >= MAX_OPEN_REQUESTS:
            link.send(
                Failure(f"more than {MAX_OPEN_REQUESTS} requests are open", refused=False, id=request.id)
            )
        else:
            client.waiting.append(request)
            self._serve(link, client)

    def disconnected(self, link: Link) -> None:
        del self._clients[link]

    def tick(self) -> None:
        for link, client in self._clients.items():
            self._serve(link, client)

    def _serve(self, link: Link, client: _Client) -> None:
        def replied(reply: Reply) -> None:
            client.working -= 1
            receipt = self.broker.receipts.for_clients() if client.keeps_receipts else None
            if receipt and receipt is not client.receipt:
                client.receipt = receipt
                link.send(Given(receipt))
            (link.send_bulk if isinstance(reply, Rows | SharedTable) else link.send)(reply)
            self._serve(link, client)

        while client.waiting and client.working < _REQUESTS_AT_ONCE and link.backlog_bytes < _UNREAD_BYTES:
            if link.closed:
                return
            client.working += 1
            self.broker.ask(link.peer, client.waiting.popleft(), lambda: link.closed).then(replied)
