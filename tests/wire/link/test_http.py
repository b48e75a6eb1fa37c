"""Plain HTTPS on a broker's port."""

import asyncio
import contextlib
import random
import ssl

import pytest
from support.net import Keys, Note, Recorder, broker, on_uvloop

from convoy.wire.link import http
from convoy.wire.link.dialer import dial
from convoy.wire.link.http import Response
from convoy.wire.link.route import split_address


@pytest.fixture
def keys(tmp_path):
    return Keys(tmp_path)


async def exchange(keys, server, *pieces):
    """All that the server answers, with its certificate checked as strictly as any client would."""
    tls = ssl.create_default_context(cafile=keys.folder / "authority" / "ca.pem")
    tls.verify_flags |= ssl.VERIFY_X509_STRICT
    reader, writer = await asyncio.open_connection(*split_address(server.address), ssl=tls)
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        for piece in pieces:
            writer.write(piece)
            await asyncio.sleep(0.001)
        return await reader.read()
    return b""


async def echo(request):
    await asyncio.sleep(0)
    if request.path == "/fail":
        raise RuntimeError("secret")
    return Response(body=repr((request.method, request.path, request.query, request.body)).encode())


@on_uvloop
async def test_requests_reach_the_callback_however_they_are_cut(keys):
    request = b"POST /a%20b?x=1 HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\nbody"
    async with broker(keys, http=echo) as server:
        for at in 2, 30, len(request) - 4, len(request) - 1:
            answer = await exchange(keys, server, request[:at], request[at:])
            assert answer.startswith(b"HTTP/1.1 200 OK")
            assert answer.endswith(b"('POST', '/a b', {'x': '1'}, b'body')")


@on_uvloop
async def test_a_failing_callback_tells_nothing_and_no_callback_serves_nothing(keys):
    request = b"GET /fail HTTP/1.1\r\nHost: h\r\n\r\n"
    async with broker(keys, http=echo) as server:
        answer = await exchange(keys, server, request)
        assert answer.startswith(b"HTTP/1.1 500") and b"secret" not in answer
    async with broker(keys) as server:
        assert (await exchange(keys, server, request)).startswith(b"HTTP/1.1 404")


@on_uvloop
async def test_damaged_unfinished_and_huge_requests_end_their_connection_only(keys, monkeypatch, caplog):
    monkeypatch.setattr(http, "HANDSHAKE_LIMIT_S", 0.5)
    chance = random.Random(1)
    samples = [b"POST /?a=%ff HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n"]
    samples.append(b"GET /link?1." + b"0" * 32 + b" HTTP/1.1\r\nHost: h\r\nUpgrade: websocket\r\n\r\n")
    requests = [b"", b"GET /" + b"a" * 100_000, b"CONNECT h:1 HTTP/1.1\r\nHost: h\r\n\r\n"]
    for _ in range(150):
        request = bytearray(chance.choice(samples))
        at = chance.randrange(len(request))
        request[at : at + chance.randint(0, 3)] = chance.randbytes(chance.randint(0, 3))
        requests.append(bytes(request))
    async with broker(keys, http=echo) as server:
        answers = await asyncio.gather(*(exchange(keys, server, request) for request in requests))
        monkeypatch.undo()
        link = await dial("broker-1", server.address, keys.issue("host", "h"), Recorder(), Note)
        assert not link.closed
    assert answers[:2] == [b"", b""] and all(answer[:9] in (b"", b"HTTP/1.1 ") for answer in answers)
    assert "Traceback" not in caplog.text


async def measure(request):
    body = await request.read_body(1 << 20) if request.read_body else request.query["signals"]
    return Response(body=b"%d" % len(body))


@pytest.mark.parametrize("size", [30_000, 33_000, 200_000])
@on_uvloop
async def test_a_long_form_or_address_is_answered(keys, size):  # bug 2061
    post = b"POST /v1/batches HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s" % (size, b"a" * size)
    get = b"GET /v1/results/r?signals=%s HTTP/1.1\r\nHost: h\r\n\r\n" % (b"a" * size)
    async with broker(keys, http=measure) as server:
        for request in post, get:
            assert (await exchange(keys, server, request)).endswith(b"\r\n%d" % size)


@on_uvloop
async def test_an_address_past_the_limit_is_told_it(keys):  # bug 2061
    async with broker(keys, http=measure) as server:
        answer = await exchange(keys, server, b"GET /v1/?", *[b"a" * 100_000] * 9, b" HTTP/1.1\r\n\r", b"\n")
    assert answer.startswith(b"HTTP/1.1 431") and b"256 KiB" in answer


@on_uvloop
async def test_a_request_that_runs_out_of_time_is_told_so(keys, monkeypatch):  # bug 2057
    async def never(request):
        monkeypatch.undo()  # the answer has all its time
        await asyncio.Event().wait()

    monkeypatch.setattr(http, "_ANSWER_LIMIT_S", 0.2)
    async with broker(keys, http=never) as server:
        answer = await exchange(keys, server, b"GET /v1/batches HTTP/1.1\r\nHost: h\r\n\r\n")
    assert answer.startswith(b"HTTP/1.1 503")
