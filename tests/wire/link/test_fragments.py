"""What RFC 6455 lets a proxy that inspects TLS do to a link."""

import asyncio
import contextlib
import os
import random
import re
import ssl

import pytest
from support.net import Keys, Note, Recorder, broker, on_uvloop, until

from convoy.errors import Unavailable
from convoy.wire.link.dialer import dial
from convoy.wire.link.route import Route, split_address
from convoy.wire.trust.identity import CERTIFICATE_FILE, KEY_FILE

CONTINUATION, BINARY, PING, PONG, FIN = 0, 2, 9, 10, 0x80


class Echo(Recorder):
    def received(self, link, message):
        link.send(message)


def frame(first, payload, masked):
    size = bytes([len(payload)]) if len(payload) < 126 else b"\x7e" + len(payload).to_bytes(2)
    return bytes([first, size[0] | 0x80 * masked]) + size[1:] + bytes(4 * masked) + payload


async def read_frame(reader):
    first, second = await reader.readexactly(2)
    size = int.from_bytes(await reader.readexactly(2)) if second & 0x7F == 126 else second & 0x7F
    mask = await reader.readexactly(4) if second & 0x80 else bytes(4)
    payload = int.from_bytes(await reader.readexactly(size)) ^ int.from_bytes((mask * size)[:size])
    return first, payload.to_bytes(size)


@contextlib.asynccontextmanager
async def rewriting(keys, address, rewrite, pongs, reply=lambda head: head):
    """Gives the address of a server that passes binary frames on, both ways, as `rewrite` says."""

    async def pump(reader, writer, masked):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            head = await reader.readuntil(b"\r\n\r\n")
            writer.write(
                head.replace(b"Connection: ", b"connection: keep-alive, ") if masked else reply(head)
            )
            while True:
                first, payload = await read_frame(reader)
                if first == FIN | PONG:
                    pongs.add((masked, payload))
                for each in rewrite(payload) if first == FIN | BINARY else [(first, payload)]:
                    writer.write(frame(*each, masked))

    async def serve(near_reader, near_writer):
        far_reader, far_writer = await asyncio.open_connection(*split_address(address), ssl=dialling)
        await asyncio.gather(pump(near_reader, far_writer, True), pump(far_reader, near_writer, False))

    own, serving = keys.folder / "broker-1", ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    serving.load_cert_chain(own / CERTIFICATE_FILE, own / KEY_FILE)
    dialling = ssl.create_default_context(cafile=own / "ca.pem")
    with contextlib.closing(await asyncio.start_server(serve, "127.0.0.1", 0, ssl=serving)) as server:
        yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


@on_uvloop
async def test_fragments_of_any_size_with_pings_between_them_both_ways(tmp_path):
    keys, near, dice, pongs = Keys(tmp_path), Recorder(), random.Random(1), set()

    def split(payload):
        kind = BINARY
        while payload or kind == BINARY:
            size = dice.choice([0, 1, 125, 4096])
            yield from [(kind, payload[:size]), (FIN | PING, b"there?")]
            kind, payload = CONTINUATION, payload[size:]
        yield FIN | CONTINUATION, b""

    notes = [Note(1, b"step"), Note(2, os.urandom(200_000)), Note(3)]
    async with broker(keys, Echo()) as server, rewriting(keys, server.address, split, pongs) as address:
        link = await dial("broker-1", address, keys.issue("host", "ash-1"), near, Note, Route(""))
        for note in notes:
            link.send(note)
        await until(lambda: (len(near.messages), len(pongs)) == (3, 2) or link.closed)
        assert near.messages == notes and pongs == {(True, b"there?"), (False, b"there?")}
        link.close()


@pytest.mark.parametrize(
    "rewrite",
    [
        lambda payload: [(FIN | CONTINUATION, payload)],
        lambda payload: [(BINARY, b""), (FIN | BINARY, payload)],
        lambda payload: [(BINARY, payload), *[(CONTINUATION, bytes(20_000))] * 2],
    ],
    ids=["no start", "no end", "endless"],
)
@on_uvloop
async def test_fragments_that_make_no_frame_close_the_link(tmp_path, rewrite):
    keys = Keys(tmp_path)
    async with broker(keys) as server, rewriting(keys, server.address, rewrite, set()) as address:
        with pytest.raises(Unavailable, match="malformed frame"):
            await dial("broker-1", address, keys.issue("host", "ash-1"), Recorder(), Note, Route(""))


INTERIM = b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n"


@contextlib.asynccontextmanager
async def hesitant_tunnel():
    """Gives the route through a proxy that answers CONNECT with interim replies first, a byte at a time."""

    async def pump(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(4096):
                writer.write(data)

    async def serve(near_reader, near_writer):
        address = (await near_reader.readuntil(b"\r\n\r\n")).split()[1].decode()
        far_reader, far_writer = await asyncio.open_connection(*split_address(address))
        for byte in INTERIM + b"HTTP/1.1 200 OK\r\n\r\n":
            near_writer.write(bytes([byte]))
            await asyncio.sleep(0)
        await asyncio.gather(pump(near_reader, far_writer), pump(far_reader, near_writer))

    with contextlib.closing(await asyncio.start_server(serve, "127.0.0.1", 0)) as server:
        yield Route(f"127.0.0.1:{server.sockets[0].getsockname()[1]}")


@pytest.mark.parametrize("tunnelled", [False, True])
@pytest.mark.parametrize(
    ("options", "opens"),
    [
        (b"keep-alive, Upgrade", True),
        (b"upgrade ,x", True),
        (b"keep-alive\r\nconnection: upgrade", True),
        (b"keep-alive, no-upgrade", False),
    ],
)
@on_uvloop
async def test_interim_replies_and_a_list_of_connection_options(tmp_path, tunnelled, options, opens):
    keys, near = Keys(tmp_path), Recorder()

    def reply(head):
        head, count = re.subn(rb"(?i)(?<=connection: )upgrade", options, head)
        assert count == 1
        return INTERIM + head

    async with (
        broker(keys, Echo()) as server,
        rewriting(keys, server.address, lambda data: [(FIN | BINARY, data)], set(), reply) as address,
        hesitant_tunnel() as tunnel,
    ):
        host = keys.issue("host", "ash", "ash-1")
        dialling = dial(None, address, host, near, Note, tunnel if tunnelled else Route(""))
        if opens:
            link = await dialling
            link.close()
            assert link.peer.role == "broker"
        else:
            with pytest.raises(Unavailable, match="WebSocket was refused"):
                await dialling
