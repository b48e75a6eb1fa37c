"""What an open link delivers, and what closes it."""

import asyncio
import random
import time

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from picows import WSMsgType
from support.net import Keys, Note, Recorder, broker, on_uvloop, relay, until

from convoy.fleet.layout import Line
from convoy.wire.link import channel, dialer, parcels
from convoy.wire.link.dialer import Dialer, dial
from convoy.wire.link.route import Route
from convoy.wire.link.server import listen


@pytest.fixture
def keys(tmp_path):
    return Keys(tmp_path)


async def connect(keys, server, handler=None, name="voltcell-1", **options):
    credentials = keys.issue("host", name, "voltcell")
    return await dial("broker-1", server.address, credentials, handler or Recorder(), Note, **options)


@settings(max_examples=60, derandomize=True, deadline=None)
@given(st.lists(st.integers(0, 40) | st.integers(-30, 30).map(lambda n: 2 * parcels.PIECE_BYTES + n)))
def test_a_lane_cuts_parcels_into_frames_that_join_up_again(sizes):
    lane = parcels.Lane(0)
    notes = [Note(number, random.Random(number).randbytes(size)) for number, size in enumerate(sizes)]
    for note in notes:
        lane.add(note)
    parcel, received = b"", []
    while lane.count or lane.sealed:
        frame = lane.take_frame()
        assert 1 < len(frame) <= parcels.FRAME_LIMIT_BYTES
        parcel += frame[1:]
        if frame[0] == 0:
            received += msgspec.msgpack.decode(parcel, type=list[Note])
            parcel = b""
    assert received == notes and lane.size_bytes == 0


@on_uvloop
async def test_each_lane_keeps_its_order_and_bulk_overtakes_nothing(keys):
    chance, far = random.Random(1), Recorder()
    sizes = [0, 100, parcels.PIECE_BYTES - 16, 100_000, 700_000]
    notes = [Note(number, chance.randbytes(chance.choice(sizes))) for number in range(200)]
    bulk = {note.number for note in notes if chance.random() < 0.5}
    async with broker(keys, far) as server:
        link = await connect(keys, server)
        for note in notes:
            (link.send_bulk if note.number in bulk else link.send)(note)
            if chance.random() < 0.2:
                await asyncio.sleep(0)
        await until(lambda: len(far.messages) == len(notes))
        assert link.backlog_bytes == 0
    assert sorted(far.messages, key=lambda note: note.number) == notes
    latest_bulk = latest_prompt = -1
    for note in far.messages:
        assert note.number > latest_bulk
        if note.number in bulk:
            latest_bulk = note.number
        else:
            assert note.number > latest_prompt
            latest_prompt = note.number


@on_uvloop
async def test_messages_of_several_turns_can_gather_in_one_frame(keys):
    far = Recorder()
    async with broker(keys, far) as server:
        link = await connect(keys, server)
        link.send(Note(1), gathering_s=0.5)
        for _ in range(5):
            await asyncio.sleep(0)
        link.send(Note(2))
        await asyncio.sleep(0)
        assert link.backlog_bytes == sum(len(msgspec.msgpack.encode(Note(number))) for number in (1, 2))
        await until(lambda: far.messages)
    assert far.messages == [Note(1), Note(2)]


@on_uvloop
async def test_a_step_overtakes_a_64_mib_record_that_is_under_way(keys):
    far = Recorder()
    async with broker(keys, far) as server:
        link = await dial(None, server.address, keys.issue("customer", "ann"), Recorder(), Note)
        link.send_bulk(Note(1, bytes(64 << 20)))
        await until(lambda: link.sent_bytes > 100_000)
        assert link.backlog_bytes > 0
        link.send(Note(2))
        await until(lambda: len(far.messages) == 2)
    assert [(note.number, len(note.data)) for note in far.messages] == [(2, 0), (1, 64 << 20)]


@on_uvloop
async def test_a_message_is_sent_as_it_was_and_one_that_cannot_be_encoded_spoils_nothing(keys):
    far = Recorder()
    async with broker(keys, far) as server:
        link = await connect(keys, server)
        data = bytearray(b"before")
        link.send(Note(1, data))
        data[:] = b"after"
        with pytest.raises(TypeError):
            link.send(Note(2, object()))
        link.send(Note(3))
        link.close()
        await until(lambda: far.lost)
    assert far.messages == [Note(1, b"before"), Note(3)]


@on_uvloop
async def test_an_error_in_a_handler_closes_that_link_alone(keys, caplog):
    class Fussy(Recorder):
        def received(self, link, message):
            self.messages.append(1 / message.number)

    far, near = Fussy(), Recorder()
    async with broker(keys, far) as server:
        bad, good = await connect(keys, server, near), await connect(keys, server, name="voltcell-2")
        bad.send(Note(0))
        bad.send(Note(4))
        await bad.wait_closed()
        good.send(Note(2))
        await until(lambda: far.messages and far.lost)
        assert far.messages == [0.5] and near.lost == [bad]
        assert [link.peer.name for link in far.lost] == ["voltcell-1"]
    assert "ZeroDivisionError" in caplog.text and "ZeroDivision" not in bad.close_reason


@on_uvloop
async def test_a_message_past_its_roles_limit_closes_the_link(keys, monkeypatch):
    monkeypatch.setitem(channel.MESSAGE_LIMIT_BYTES, "host", 100_000)
    far = Recorder()
    async with broker(keys, far) as server:
        link = await connect(keys, server)
        link.send(Note(1, bytes(99_000)))
        link.send(Note(2, bytes(150_000)))
        await until(lambda: far.lost)
    assert [note.number for note in far.messages] == [1]
    assert "more than" in far.lost[0].close_reason


@on_uvloop
async def test_a_peer_that_never_reads_cannot_grow_the_backlog_for_ever(keys, monkeypatch):
    monkeypatch.setattr(channel, "BACKLOG_LIMIT_BYTES", 4 << 20)
    far = Recorder()
    async with broker(keys, far) as server:
        link = await connect(keys, server)
        link._transport.underlying_transport.pause_reading()
        for number in range(100):
            far.links[0].send_bulk(Note(number, bytes(1 << 20)))
            await asyncio.sleep(0)
        assert far.links[0].close_reason == "it does not read what it is sent"
        assert far.links[0].backlog_bytes == 0


@on_uvloop
async def test_damaged_frames_close_their_link_and_harm_no_other(keys, caplog):
    chance, far = random.Random(3), Recorder()
    sound = b"\x00" + msgspec.msgpack.encode([Note(7, b"data"), Note(8)])
    certain = [b"", b"\x09", b"\x05cert", b"\x00", b"\x00\xdd\xff\xff\xff\xff", b"\x00" + b"\x91" * 30_000]
    certain += [bytes(parcels.FRAME_LIMIT_BYTES + 1), bytes(1 << 20), sound + b"\x00", sound[:-1]]

    def mutated():
        frame = bytearray(sound)
        for _ in range(chance.randint(1, 3)):
            at = chance.randrange(len(frame))
            frame[at : at + chance.randint(0, 2)] = chance.randbytes(chance.randint(0, 2))
        return bytes(frame)

    async with broker(keys, far) as server:
        bystander = await connect(keys, server)
        credentials = keys.issue("host", "voltcell-2")
        for frame in certain + [mutated() for _ in range(150)]:
            link = await dial("broker-1", server.address, credentials, Recorder(), Note)
            link._transport.send(WSMsgType.BINARY, frame)
            if frame not in certain:
                link._transport.send(WSMsgType.TEXT, b"the damage may have been harmless")
            await until(lambda link=link: link.closed)
        bystander.send(Note(99, b"alive"))
        await until(lambda: Note(99, b"alive") in far.messages)
    assert all(isinstance(message, Note) for message in far.messages)
    assert "Traceback" not in caplog.text


@on_uvloop
async def test_our_own_pause_is_not_the_peers_silence(keys, monkeypatch):
    monkeypatch.setattr(dialer, "SILENCE_LIMIT_S", 1.0)
    async with broker(keys) as server:
        link = await connect(keys, server)
        time.sleep(1.5)
        await asyncio.sleep(1.5)  # and an idle link keeps itself alive
        assert not link.closed


@on_uvloop
async def test_a_dialer_drops_a_silent_link_and_comes_back_after_the_heal(keys, tmp_path, monkeypatch):
    monkeypatch.setattr(dialer, "SILENCE_LIMIT_S", 1.0)
    near = Recorder()
    async with broker(keys) as server:
        with relay(tmp_path / "fleet", [server.address], {"voltcell": Line(10)}) as fleet:
            route = Route(fleet.layout.proxy_for("voltcell-1"))
            keeper = Dialer("broker-1", server.address, keys.issue("host", "voltcell-1"), near, Note, route)
            keeper.start()
            await until(lambda: keeper.link)
            fleet.cut("voltcell")
            await until(lambda: near.lost)
            assert near.lost[0].close_reason == "nothing arrived for 1 s"
            fleet.heal("voltcell")
            await until(lambda: keeper.link and not keeper.link.closed)
            keeper.stop()
            await until(lambda: len(near.lost) == 2)
    assert near.links == near.lost


@on_uvloop
async def test_a_frame_that_takes_longer_than_the_silence_limit_keeps_its_link(keys, tmp_path):
    near, far, note = Recorder(), Recorder(), Note(1, bytes(parcels.PIECE_BYTES - 100))
    async with broker(keys, far) as server:
        with relay(tmp_path / "fleet", [server.address], {"voltcell": Line(10, 0.03)}) as fleet:
            link = await connect(keys, server, near, route=Route(fleet.layout.proxy_for("voltcell-1")))
            far.links[0].send(note)
            sent_s = time.monotonic()
            await until(lambda: near.messages or link.closed)
            assert near.messages == [note] and time.monotonic() - sent_s > dialer.SILENCE_LIMIT_S + 1
            link.close()


@on_uvloop
async def test_a_dialer_outlasts_a_restart_of_its_broker(keys):
    near = Recorder()
    async with broker(keys) as server:
        keeper = Dialer("broker-1", server.address, keys.issue("host", "voltcell-1"), near, Note)
        keeper.start()
        await until(lambda: near.links)
    await until(lambda: "the connection was refused" in str(keeper.problem))
    again = await listen(server.address, server.credentials, lambda peer: (Recorder(), Note))
    await until(lambda: len(near.links) == 2 and keeper.problem is None)
    keeper.stop()
    again.close()


@on_uvloop
async def test_a_dial_cancelled_at_any_moment_leaves_no_link(keys, caplog):
    near, far = Recorder(), Recorder()
    async with broker(keys, far) as server:
        credentials = keys.issue("host", "voltcell-1")
        for turns in [*range(60)] * 8:  # a socket closed under the loop aborts only now and then
            dialling = asyncio.create_task(dial("broker-1", server.address, credentials, near, Note))
            for _ in range(turns):
                await asyncio.sleep(0)
            if not dialling.cancel():
                dialling.result().close()
            await asyncio.sleep(0.005)
        await until(lambda: len(near.lost) == len(near.links) and len(far.lost) == len(far.links))
    assert near.links and "Traceback" not in caplog.text


@on_uvloop
async def test_a_message_that_goes_along_keeps_its_place_and_needs_no_other(keys):
    far = Recorder()
    async with broker(keys, far) as server:
        link = await connect(keys, server)
        link.spare_keepalives()
        link.send_along(Note(0, b""))
        link.send(Note(1, b""))
        await until(lambda: len(far.messages) == 2)
        link.send_along(Note(2, b""))
        await until(lambda: len(far.messages) == 3)
        sent_bytes = link.sent_bytes
        await until(lambda: link.sent_bytes > sent_bytes)  # an idle link still keeps itself alive
    assert [note.number for note in far.messages] == [0, 1, 2]


@on_uvloop
async def test_a_link_that_rests_is_silent_for_longer_and_still_closes_in_the_end(keys, monkeypatch):
    monkeypatch.setattr(dialer, "SILENCE_LIMIT_S", 1.0)
    far = Recorder()
    async with broker(keys, far) as server:
        link = await connect(keys, server)
        await until(lambda: far.links)
        link.rest(2)
        far.links[0].rest(60)
        await until(lambda: link.silent_s >= 2)
        assert not link.closed
        await until(lambda: link.closed)
        assert "nothing arrived" in link.close_reason
