"""What one party's credentials can have a broker hold has a limit, however many links they open."""

import asyncio
import sys
import tracemalloc
import typing
from contextlib import asynccontextmanager
from unittest.mock import Mock

import msgspec
import pytest
from msgspec import msgpack
from support.net import Keys, Recorder, broker, on_uvloop, until

from convoy.broker import links
from convoy.broker.base.tasks import Future
from convoy.wire.link import parcels
from convoy.wire.link.dialer import dial
from convoy.wire.link.route import Route
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.stepping import Reading, Strays

KIB = 1024


class Front:
    """Real links to the clients' handler of a broker that answers only when it is told to."""

    def __init__(self, keys):
        self.asked = []  # who, and the future of the reply
        self.handler = links.ClientLinks()
        self.handler.broker = Mock(ask=self._ask)
        self._credentials = {name: keys.issue("customer", name) for name in ("ann", "bob")}

    def _ask(self, who, request, gone):
        self.asked.append((who.name, reply := Future()))
        return reply

    async def connect(self, name):
        heard = Recorder()
        return await dial(
            None, self.address, self._credentials[name], heard, admin.AnyReply, Route("")
        ), heard


@asynccontextmanager
async def serving(folder):
    keys = Keys(folder)
    front = Front(keys)
    async with broker(keys, front.handler, message_type=front.handler.message_type) as server:
        front.address = server.address
        yield front


@pytest.fixture(autouse=True)
def small_budget(monkeypatch):
    monkeypatch.setattr(links, "PARTY_REQUEST_BYTES", 50 * KIB)


@on_uvloop
async def test_a_request_beyond_the_budget_is_put_off_until_an_earlier_one_is_answered(tmp_path):
    request = rq.Check(bytes(30 * KIB))
    async with serving(tmp_path) as front:
        (first, _), (second, heard), (other, _) = [await front.connect(n) for n in ("ann", "ann", "bob")]
        first.send(request)
        await until(lambda: front.asked)
        first.close()  # the work goes on, and still counts
        second.send(request)
        other.send(request)
        await until(lambda: len(front.asked) + len(heard.messages) == 3)
        assert [name for name, _ in front.asked] == ["ann", "bob"] and not heard.messages[0].refused
        front.asked[0][1].set(rq.Done())
        second.send(request)
        await until(lambda: len(front.asked) == 3)


@on_uvloop
async def test_a_request_counts_with_the_memory_that_it_takes(tmp_path):
    targets = [f"{number:04x}" for number in range(5000)]  # 25 kB as sent
    assert sum(map(sys.getsizeof, targets)) > links.PARTY_REQUEST_BYTES
    async with serving(tmp_path) as front:
        link, heard = await front.connect("ann")
        link.send(rq.GetStatus(targets))
        await until(lambda: link.closed or heard.messages or front.asked)
        assert not front.asked and heard.messages[0].refused


@pytest.mark.parametrize("letters", ["ab", "\u0100", "\U0001f600"])
@pytest.mark.parametrize("kind", [rq.GetStatus, rq.GetVerdicts])
def test_no_request_grows_by_more_than_it_is_counted_with(kind, letters):
    words = [letters[:-1] + chr(ord(letters[-1]) + number) for number in range(25)] * 400
    data = msgpack.encode(
        kind(words if kind is rq.GetStatus else {f"{w}{n:x}": -20 for n, w in enumerate(words)})
    )
    tracemalloc.start()
    try:
        links._decode_request(data)
        assert len(data) < tracemalloc.get_traced_memory()[1] < links._MOST_GROWTH * len(data)
    finally:
        tracemalloc.stop()


@on_uvloop
async def test_a_request_counts_while_it_is_arriving(tmp_path):
    async with serving(tmp_path) as front:
        link, heard = await front.connect("ann")
        link.send(rq.Check(bytes(8 << 20)))
        await until(lambda: link.closed or heard.messages or front.asked)
        assert link.closed and not front.asked


@on_uvloop
async def test_a_party_has_only_so_many_links(tmp_path, monkeypatch):
    monkeypatch.setattr(links, "PARTY_LINKS", 2)
    async with serving(tmp_path) as front:
        opened = [(await front.connect(name))[0] for name in ("ann", "ann", "ann", "bob")]
        await until(lambda: opened[2].closed)
        assert [link.closed for link in opened] == [False, False, True, False]
        assert "connections to this broker already" in opened[2].close_reason


@on_uvloop
async def test_a_partys_links_take_turns_and_hold_up_nobody_else(tmp_path, monkeypatch):
    monkeypatch.setattr(links, "_PARTY_REQUESTS_AT_ONCE", 1)
    async with serving(tmp_path) as front:
        (busy, _), (late, heard), (other, _) = [await front.connect(n) for n in ("ann", "ann", "bob")]
        for _ in range(20):
            busy.send(rq.GetHosts())
        await until(lambda: front.asked)
        late.send(rq.GetHosts())
        other.send(rq.GetHosts())
        await until(lambda: len(front.asked) > 1)
        assert [name for name, _ in front.asked] == ["ann", "bob"]
        await until(lambda: any(len(party.turns) == 2 for party in front.handler._parties.values()))
        for _ in range(3):
            next(reply for name, reply in front.asked if name == "ann" and not reply.done).set(rq.Done())
        await until(lambda: heard.messages)


def test_hosts_messages_beyond_the_budget_are_taken_at_once_and_in_order(monkeypatch):
    monkeypatch.setattr(links, "INBOX_BYTES", 100 * KIB)

    async def main():
        taken, handler = [], links.HostLinks()
        handler.broker = Mock(from_host=lambda host, message, now_s: taken.append(message.copy))
        handler.broker.held.inherited_steps = {}
        handler.takeover_priority.holding = True
        link = Mock(closed=False, parcel_bytes=30 * KIB, parcel_messages=1)
        link.peer.name = "ash-1"
        for number in range(10):
            handler.received(link, Reading(str(number), b"", False))
        assert taken == list("0123456")

    asyncio.run(main())


def test_a_parcel_of_more_messages_than_any_sender_makes_is_not_decoded():
    lane = parcels.Lane(0)
    while not lane.sealed:
        lane.add(0)
    parcel, decode = bytes(lane.sealed[0][1:]), parcels.parcel_decoder(int)
    assert len(decode(parcel)) > 32_000
    with pytest.raises(Exception, match="length <="):
        decode(b"\xdd" + (40_000).to_bytes(4) + bytes(40_000))


def test_hosts_messages_of_tiny_values_keep_to_the_budget(monkeypatch):
    monkeypatch.setattr(links, "INBOX_BYTES", 1024 * KIB)
    data = msgpack.encode(Strays({f"{number:x}": "ab" for number in range(5000)}))

    async def held_bytes():
        handler = links.HostLinks()
        handler.broker = Mock(from_host=lambda *_: None)
        link = Mock(closed=False, parcel_bytes=len(data), parcel_messages=1)
        link.peer.name = "ash-1"
        tracemalloc.start()
        try:
            for _ in range(50):
                handler.received(link, msgpack.decode(data, type=Strays))
            return tracemalloc.get_traced_memory()[0]
        finally:
            tracemalloc.stop()

    assert asyncio.run(held_bytes()) < 2 * links.INBOX_BYTES


def test_every_message_of_a_host_that_has_a_list_waits_encoded():
    def has_list(kind):
        fields = msgspec.inspect.type_info(kind).fields
        return any(word in repr(fields) for word in ("ListType", "DictType", "VarTupleType", "SetType"))

    assert set(filter(has_list, typing.get_args(links.FromHost))) - {links.Load} == links._GROWING
