"""Several brokers listen on one port, and each connection ends at the broker that was dialled."""

import asyncio
import ssl
from contextlib import AsyncExitStack, asynccontextmanager

import pytest
from support.net import Keys, Note, Recorder, broker, on_uvloop, own_address, until

from convoy.errors import Unavailable
from convoy.wire.link.dialer import dial
from convoy.wire.link.route import split_address

NAMES = ["broker-1", "broker-2", "broker-3"]


@asynccontextmanager
async def machine(keys):
    address, servers = own_address(), {}
    async with AsyncExitStack() as stack:
        for name in NAMES:
            server = await stack.enter_async_context(broker(keys, handler := Recorder(), name))
            await server.share(address)
            servers[name] = server, handler
        yield address, servers


@on_uvloop
async def test_each_broker_is_reached_and_needs_no_other_afterwards(tmp_path):
    host = (keys := Keys(tmp_path)).issue("host", "ash-1", "ash")
    async with machine(keys) as (address, servers):
        links = await asyncio.gather(*(dial(name, address, host, Recorder(), Note) for name in NAMES * 30))
        assert [link.peer.name for link in links] == NAMES * 30
        for name in NAMES[1:]:
            servers[name][0].close()
        for link in links[::3]:
            link.send(Note(1))
        await until(lambda: len(servers["broker-1"][1].messages) == 30)
        with pytest.raises(Unavailable):  # not Denied, after which a host would wait 5 s
            await dial("broker-2", address, host, Recorder(), Note)
        assert (await dial(None, address, host, Recorder(), Note)).peer.name == "broker-1"


@on_uvloop
async def test_a_host_name_serves_too_though_the_hello_comes_in_pieces(tmp_path):
    """A proxy that inspects TLS keeps only that name."""
    keys, context = Keys(tmp_path), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    async with machine(keys) as (address, servers):
        for name in NAMES * 4:
            incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
            tls = context.wrap_bio(incoming, outgoing, server_hostname=f"{name}.convoy.test")
            reader, writer = await asyncio.open_connection(*split_address(address))
            while True:
                try:
                    tls.do_handshake()
                    break
                except ssl.SSLWantReadError:
                    for size_bytes in 3, 100, -1:
                        writer.write(outgoing.read(size_bytes))
                        await asyncio.sleep(0.005)
                    incoming.write(await reader.read(1 << 16))
            writer.close()
            assert (own := servers[name][0].credentials.certificate).der == tls.getpeercert(
                True
            ) + own.intermediate
