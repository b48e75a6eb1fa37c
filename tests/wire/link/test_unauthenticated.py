"""What those who have proven nothing can take of a broker."""

import asyncio
import socket

import pytest
from support.net import Keys, Note, Recorder, broker, on_uvloop, until
from wire.link.test_joining import Office, invitation

from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.wire.link.dialer import dial
from convoy.wire.link.enrolment import join
from convoy.wire.link.route import Route, split_address
from convoy.wire.link.server import listen
from convoy.wire.link.unauthenticated import Attempts, Visitor


def is_open(connection: socket.socket) -> bool:
    try:
        return bool(connection.recv(1, socket.MSG_DONTWAIT))
    except BlockingIOError:
        return True
    except ConnectionError:
        return False


@on_uvloop
async def test_idle_strangers_crowd_out_only_each_other(tmp_path, monkeypatch):
    monkeypatch.setattr("convoy.wire.link.unauthenticated.MOST_STRANGERS", 8)
    monkeypatch.setattr("convoy.wire.link.unauthenticated.HANDSHAKE_LIMIT_S", 600.0)
    keys, handler = Keys(tmp_path), Recorder()
    credentials = keys.issue("host", "v1")
    async with broker(keys, handler) as server:
        address = split_address(server.address)
        links = [
            await dial(None, server.address, credentials, Recorder(), Note, Route("")) for _ in range(12)
        ]
        slow = socket.create_connection(address, source_address=("127.0.0.2", 0))
        idle = [socket.create_connection(address) for _ in range(50)]
        await until(lambda: sum(map(is_open, idle)) == 7)
        assert is_open(slow) and all(map(is_open, idle[-7:]))
        links.append(await dial(None, server.address, credentials, Recorder(), Note, Route("")))
        for link in links:
            link.send(Note(1))
        await until(lambda: len(handler.messages) == 13)
        for connection in slow, *idle:
            connection.close()
        await asyncio.sleep(0)


@on_uvloop
async def test_only_failed_enrolments_count_against_an_address(tmp_path, monkeypatch):
    monkeypatch.setattr("convoy.wire.link.server.Attempts", lambda *_: Attempts(3, 600.0))
    keys, office = Keys(tmp_path), Office()

    async def redeem(applicant):
        if applicant.name == "wrong":
            raise Refused("no such invitation")
        return await office.redeem(applicant)

    async with broker(keys, authority=keys.authority, redeem=redeem) as server:

        async def enrol(name):
            await join(invitation(keys, {"broker-1": server.address}), name, tmp_path / name, Route(""))

        for number in range(5):
            await enrol(f"v{number}")
        for _ in range(3):
            with pytest.raises(Refused, match="no such invitation"):
                await enrol("wrong")
        with pytest.raises(Unavailable, match="too many enrolments"):
            await enrol("wrong")


def test_a_source_may_try_again_in_time_and_holds_up_no_other():
    attempts = Attempts(2, 1.0)
    assert [attempts.begin("a", 0.0) for _ in range(3)] == [True, True, False]
    assert attempts.begin("b", 0.0)
    assert [attempts.begin("a", 1.0) for _ in range(2)] == [True, False]


def test_one_ipv6_network_is_one_source():
    with socket.socket() as unused:
        sources = {
            Visitor(unused, address).source for address in ("2001:db8::1", "2001:db8::2", "fe80::1%lo")
        }
    assert len(sources) == 2


@on_uvloop
async def test_a_port_that_is_taken_is_named(tmp_path):
    keys = Keys(tmp_path)
    async with broker(keys) as server:
        with pytest.raises(ConvoyError, match=r"cannot listen on .*: Address already in use$"):
            await listen(server.address, server.credentials, lambda peer: None)
